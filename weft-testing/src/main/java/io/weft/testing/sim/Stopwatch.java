package io.weft.testing.sim;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/** Times tasks by the processor time that they really take. */
public final class Stopwatch {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private Map<String, LongSummaryStatistics> byLoop = new TreeMap<>();

    /** The tasks' times in ns since the last call, by the names of their loops. */
    public Map<String, LongSummaryStatistics> take() {
        Map<String, LongSummaryStatistics> taken = byLoop;
        byLoop = new TreeMap<>();
        return taken;
    }

    long time(String loop, Runnable task) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        task.run();
        long tookNs = THREADS.getCurrentThreadCpuTime() - startNs;
        byLoop.computeIfAbsent(loop, name -> new LongSummaryStatistics()).accept(tookNs);
        return tookNs;
    }
}
