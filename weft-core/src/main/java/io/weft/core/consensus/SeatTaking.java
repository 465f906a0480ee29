package io.weft.core.consensus;

import io.weft.core.consensus.SeatHolders.Hold;
import io.weft.protocol.net.Session;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Makes this process a seat's {@linkplain SeatHolders holder} at the witnesses of a cold start. It tells them between rounds. If each
 * still has it from the time before, no other process of this node could reach any of them when the last round began. The restart rule
 * may then count those as ended. Of two that try at once, only the later is heeded.
 */
final class SeatTaking {
    private final RaftContext context;
    private final long timeoutNs;
    private final Set<Session> told = new HashSet<>();
    private int open;
    private boolean isHeld;

    SeatTaking(RaftContext context, long timeoutNs) {
        this.context = context;
        this.timeoutNs = timeoutNs;
    }

    /** {@code onDone} learns in a later task whether it has held the seat since the last call. */
    void tell(List<Session> witnesses, Identity seat, Consumer<Boolean> onDone) {
        List<Session> able = witnesses.stream()
                .filter(witness -> witness.connection().peerRelease() >= SeatHolders.FIRST_RELEASE)
                .toList();
        isHeld = told.containsAll(able) && witnesses.stream().allMatch(Session::wasWelcomed);
        told.clear();
        open = able.size() + 1;
        for (Session witness : able) {
            witness.call(
                    new Hold(seat, context.links().holders().boot()),
                    timeoutNs,
                    held -> {
                        told.add(witness);
                        settle(held.already(), onDone);
                    },
                    failure -> {
                        witness.close();
                        settle(false, onDone);
                    });
        }
        context.loop().execute(() -> settle(true, onDone));
    }

    private void settle(boolean wasHeld, Consumer<Boolean> onDone) {
        isHeld &= wasHeld;
        if (--open == 0) {
            onDone.accept(isHeld);
        }
    }
}
