package io.weft.core.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.quota.ShareMessages.AskShares;
import io.weft.core.quota.ShareMessages.Claim;
import io.weft.core.quota.ShareMessages.Shares;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.quota.Allowance;
import io.weft.protocol.quota.Direction;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's division and the nodes' allowances, with nothing between them. */
class ShareServerTest {
    private static final int NODES = 1000;
    private static final long QUOTA = 100_000_000;
    private static final int BATCH_BYTES = 16 << 10;
    private static final long STEP_NS = 10_000_000;
    private static final int SECONDS = 60;

    private long nowNs;

    /** Every node has a trickle, and the flood moves to other nodes every 20 s. */
    @ParameterizedTest
    @ValueSource(ints = {1, 30, NODES})
    void aThousandNodesGiveOneQuotaWithFewReports(int flooded) {
        ShareServer leader = new ShareServer((user, direction) -> QUOTA, () -> nowNs);
        SplittableRandom random = new SplittableRandom(1);
        List<Allowance> nodes = Stream.generate(Allowance::new).limit(NODES).toList();
        nodes.forEach(node -> node.setRate(1, Pace.TICK_NS, 0));
        long[] dueNs = random.longs(NODES, 0, Pace.TICK_NS).toArray();
        long[] askedNs = new long[NODES];
        long bytes = 0;
        long reports = 0;

        for (; nowNs < SECONDS * 1_000_000_000L; nowNs += STEP_NS) {
            for (int id = 0; id < NODES; id++) {
                Allowance node = nodes.get(id);
                boolean floods = (id + nowNs / 20_000_000_000L * 100) % NODES < flooded;
                double offered = QUOTA * (0.2 / NODES + (floods ? 10.0 / flooded : 0)) * STEP_NS / 1e9;
                for (int left = (int) (offered / BATCH_BYTES + random.nextDouble());
                        left > 0 && node.spareBytes(nowNs) > 0;
                        left--) {
                    node.spend(BATCH_BYTES, nowNs);
                    bytes += BATCH_BYTES;
                }
                if (nowNs >= dueNs[id]) {
                    Allowance.Usage usage = node.takeUsage(nowNs);
                    Claim claim = new Claim(
                            "logs",
                            Direction.PUBLISH,
                            usage.paidBytes(),
                            nowNs - askedNs[id],
                            (double) usage.emptyNs() / (nowNs - askedNs[id] + 1));
                    Shares answer = leader.answer(new AskShares(id, List.of(claim)), NODES);
                    node.setRate(answer.shares().get(0).bytesPerS(), answer.periodNs(), nowNs);
                    askedNs[id] = nowNs;
                    dueNs[id] = nowNs + answer.periodNs();
                    reports++;
                }
            }
        }

        double share = (double) bytes / SECONDS / QUOTA;
        System.out.printf(
                "%d flooded: %.3f of the quota, %d reports a second (simulated)%n", flooded, share, reports / SECONDS);
        assertThat(share).isBetween(0.9, 1.1);
        assertThat(reports / SECONDS).isLessThan(1100);
    }
}
