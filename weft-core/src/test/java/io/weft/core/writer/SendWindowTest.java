package io.weft.core.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.PeerGroup;
import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.Session;
import java.util.List;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway") // Nothing is sent, so the segments need no connections.
class SendWindowTest {
    private final SendWindow window = new SendWindow();
    private final OpenSegment loaded = segment(1 << 20);
    private final OpenSegment empty = segment(0);

    @Test
    void bytesForASilentReplicaDoNotKeepAWriterFromTheOthers() {
        assertThat(window.isFull(List.of(loaded, empty))).isTrue();
        silence(loaded);
        assertThat(window.isFull(List.of(loaded, empty))).isFalse();
    }

    /** That may be its own link. */
    @Test
    void theyDoCountWhenAllAreSilent() {
        silence(loaded);
        silence(empty);
        assertThat(window.isFull(List.of(loaded, empty))).isTrue();
    }

    private static void silence(OpenSegment segment) {
        segment.peers[0].silent = true;
        segment.peers[0].health.setLate(true);
    }

    private static OpenSegment segment(int unansweredBytes) {
        Peer peer = new Peer(null, null, null, null, new PeerHealth(new PeerGroup(1, 1)));
        OpenSegment segment = new OpenSegment(null, new Peer[] {peer}, new Session[1], 0);
        segment.length = unansweredBytes;
        return segment;
    }
}
