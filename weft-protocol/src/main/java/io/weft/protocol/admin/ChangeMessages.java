package io.weft.protocol.admin;

import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * How an {@link AdminChange} is guarded. The root has one revision for all of them. The first change to name it is decided, and
 * uses it up, also if it is refused or finds nothing to do.
 */
public final class ChangeMessages {
    private ChangeMessages() {}

    /** {@code id} is random, and the same in every copy. A sender that is turned away comes back with it and the new revision. */
    public record Ticket(long id, long revision) {}

    /** An encoded change with its ticket. A node passes on to the root the command that it comes to, in the same way. */
    @Tag(0x6C1A7E01)
    public record ChangeCluster(Ticket ticket, int tag, byte[] body) implements Request<Verdict>, Guarded {
        public static ChangeCluster of(Ticket ticket, Request<?> change) {
            return new ChangeCluster(ticket, Wire.tag(change.getClass()), Wire.toBytes(change.getClass(), change));
        }

        @Override
        public long revision() {
            return ticket.revision();
        }
    }

    /** What became of a ticket. */
    public enum Fate {
        /** This copy was carried out or refused. */
        DECIDED,
        /** An earlier copy was, and this is its outcome. */
        REPEATED,
        /** No copy was, and none will be. */
        OVERTAKEN,
        /** No copy will be. An earlier one may have been. */
        FORGOTTEN
    }

    /**
     * @param revision the one for the next change
     * @param reply encoded, if the change was decided and not refused
     */
    public record Verdict(
            Fate fate,
            long revision,
            byte[] reply,
            @Nullable Failure refusal) implements Guarded.Answer {
        public static Verdict without(Fate fate, long revision) {
            return new Verdict(fate, revision, new byte[0], null);
        }

        /** If not, the sender asks again. */
        public boolean isDecided() {
            return fate == Fate.DECIDED || fate == Fate.REPEATED;
        }

        @Override
        public boolean made() {
            return isDecided() && refusal == null;
        }

        @Override
        public boolean leavesDoubt(boolean sentAgain) {
            return fate == Fate.FORGOTTEN;
        }
    }
}
