package io.weft.client.context;

import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.function.Consumer;
import java.util.function.Function;

/** Something that is started on a loop, and ends there in one of two callbacks. */
public interface Call<R> {
    void start(Consumer<R> onReply, Consumer<Failure> onFailure);

    default <T> Call<T> map(Function<R, T> convert) {
        return (onReply, onFailure) -> start(reply -> onReply.accept(convert.apply(reply)), onFailure);
    }

    /** Makes another call if this one meets a node of a release that does not know it. */
    default Call<R> orIfTooNew(Call<R> older) {
        return (onReply, onFailure) -> start(onReply, failure -> {
            if (failure.equals(Request.TOO_NEW)) {
                older.start(onReply, onFailure);
            } else {
                onFailure.accept(failure);
            }
        });
    }
}
