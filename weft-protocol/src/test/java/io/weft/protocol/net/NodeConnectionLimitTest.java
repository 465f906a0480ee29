package io.weft.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeConnectionLimitTest {
    private static final long SECOND_NS = 1_000_000_000L;

    private final NodeConnectionLimit limit = new NodeConnectionLimit();
    private final List<Runnable> admitted = new ArrayList<>();
    private final List<Integer> ended = new ArrayList<>();

    @Test
    void requestsToTheRootLeaveRoomForPingsAndThoseForVotersAndFiles() {
        limit.setDescriptors(500);
        assertThat(admit(Service.ROOT, 1000, 0)).isEqualTo(308);
        assertThat(admit(Service.PEER, 1000, 0)).isEqualTo(64);
        assertThat(admit(Service.RAFT, 10, 0)).isEqualTo(10);
        assertThat(ended).isEmpty();
    }

    @Test
    void theOldestGivesUpItsPlaceOnceItsSocketHasClosed() {
        limit.setDescriptors(0);
        assertThat(admit(Service.ROOT, 1000, 0)).isEqualTo(64);

        assertThat(admit(Service.ROOT, 2, 2 * SECOND_NS)).isZero();
        assertThat(ended).containsExactly(0, 1);
        limit.onClosed(Service.ROOT, admitted.get(0));
        assertThat(admit(Service.ROOT, 2, 2 * SECOND_NS)).isOne();
    }

    private int admit(Service service, int attempts, long nowNs) {
        int before = admitted.size();
        for (int i = 0; i < attempts; i++) {
            int number = admitted.size();
            Runnable end = () -> ended.add(number);
            if (limit.admit(service, 0, end, nowNs) == null) {
                admitted.add(end);
            }
        }
        return admitted.size() - before;
    }
}
