package io.weft.client.context;

import io.weft.protocol.wire.Failure;
import java.util.function.Consumer;

/** Something that is started on a loop, and ends there in one of two callbacks. */
public interface Call<R> {
    void start(Consumer<R> onReply, Consumer<Failure> onFailure);
}
