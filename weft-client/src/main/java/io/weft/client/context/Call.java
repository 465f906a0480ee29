package io.weft.client.context;

import io.weft.protocol.wire.Failure;
import java.util.function.Consumer;
import java.util.function.Function;

/** Something that is started on a loop, and ends there in one of two callbacks. */
public interface Call<R> {
    void start(Consumer<R> onReply, Consumer<Failure> onFailure);

    default <T> Call<T> map(Function<R, T> convert) {
        return (onReply, onFailure) -> start(reply -> onReply.accept(convert.apply(reply)), onFailure);
    }
}
