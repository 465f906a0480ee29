package io.weft.core.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Status;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CertificateEndsTest {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    @Test
    void theStatusNamesThoseThatEndWithinAMonth() {
        CertificateEnds ends = new CertificateEnds();
        ends.set(1, 9 * DAY_MS);
        ends.set(2, 39 * DAY_MS);
        ends.set(3, 41 * DAY_MS);
        ends.set(4, DAY_MS);
        ends.set(4, 0);
        CertificateEnds loaded = new CertificateEnds();
        loaded.load(ends.save());

        assertThat(loaded.warnings(10 * DAY_MS))
                .containsExactly(
                        warning(1, "ended at 1970-01-10T00:00:00Z"), warning(2, "ends at 1970-02-09T00:00:00Z"));
    }

    private static Status.Warning warning(int node, String end) {
        return new Status.Warning(node, "certificate", "its certificate " + end + ". Restart it with a new one");
    }
}
