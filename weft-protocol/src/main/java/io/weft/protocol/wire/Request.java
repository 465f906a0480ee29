package io.weft.protocol.wire;

/**
 * A record that is answered by another.
 *
 * @param <R> the reply. The request's record must name it directly, in its {@code implements} clause
 */
public interface Request<R> {
    /** The answer to a request that needs a later release than some node runs. */
    Failure TOO_NEW = new Failure(Failure.Code.INVALID, "some nodes run an older release of Weft: upgrade them first");

    /** The first release that knows it, of those that are still spoken to. A client sends it to no node of an earlier one. */
    default int release() {
        return 3;
    }

    /** Whether a copy can be refused after another has taken effect. Its sender must then know of each, so no node repeats it. */
    default boolean leavesDoubt() {
        return this instanceof Guarded change && change.mayTakeEffect();
    }
}
