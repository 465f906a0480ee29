package io.weft.cli.bench;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The CPU time of some local processes from the first sample to the last. One that dies keeps what it had used. */
final class CpuClock {
    private final List<ProcessHandle> processes;
    private final Map<Long, Duration> last = new HashMap<>();
    private Duration used = Duration.ZERO;

    CpuClock(List<Long> pids) {
        processes = pids.stream()
                .map(pid -> ProcessHandle.of(pid)
                        .orElseThrow(() -> new IllegalArgumentException("this machine has no process " + pid)))
                .toList();
    }

    boolean isEmpty() {
        return processes.isEmpty();
    }

    void sample() {
        for (ProcessHandle process : processes) {
            process.info().totalCpuDuration().ifPresent(now -> {
                Duration before = last.put(process.pid(), now);
                used = before == null ? used : used.plus(now.minus(before));
            });
        }
    }

    double seconds() {
        return used.toNanos() / 1e9;
    }
}
