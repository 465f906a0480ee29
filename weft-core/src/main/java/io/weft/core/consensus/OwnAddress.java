package io.weft.core.consensus;

import io.weft.core.consensus.Messages.Survey;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Sessions;
import java.util.function.Consumer;

/** Finds out who answers at the address that a waiting voter advertises. */
record OwnAddress(Sessions sessions, Consensus.Voter self, long boot) {
    /** {@code onDone} learns whether another process has answered there. */
    void check(long timeoutNs, Consumer<Boolean> onDone) {
        Session own = sessions.to(Endpoint.dialed(self.address(), Service.RAFT));
        own.call(
                new Survey(self.node(), self.address(), 0),
                timeoutNs,
                standing -> {
                    if (standing.boot() != boot) {
                        own.close();
                    }
                    onDone.accept(standing.boot() != boot);
                },
                failure -> {
                    own.close();
                    onDone.accept(false);
                });
    }
}
