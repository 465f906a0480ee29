package io.weft.testing.sim;

import io.weft.protocol.net.Service;

/**
 * The processor time that a machine with {@linkplain SimMachine#limitCores limited cores} spends on its work.
 *
 * @param turnNs for waking a thread
 * @param frameNs for a frame that is sent to another machine, or received from one
 * @param kibNs for each KiB of such a frame
 * @param newsKibNs the same between nodes' agents, whose bytes are changes of the view that must be applied
 * @param connectionNs at each end of a new connection, as for a handshake
 * @param commandNs for a command that a voter applies
 * @param measured how many times each task's real running time is charged too. Only that shows slow code, but no two runs are then
 *     alike, so tests leave it at 0
 */
public record WorkCosts(
        long turnNs, long frameNs, long kibNs, long newsKibNs, long connectionNs, long commandNs, double measured) {
    /** An estimate for rented machines, with the kernel's part and without TLS. */
    public static final WorkCosts USUAL = new WorkCosts(15_000, 25_000, 2_000, 100_000, 300_000, 20_000, 0);

    /** For a test that carries only one part in so many of the load, on processors that it fills all the same. */
    public WorkCosts times(double factor) {
        return new WorkCosts(
                (long) (turnNs * factor),
                (long) (frameNs * factor),
                (long) (kibNs * factor),
                (long) (newsKibNs * factor),
                (long) (connectionNs * factor),
                (long) (commandNs * factor),
                measured * factor);
    }

    public WorkCosts withKibNs(long ns) {
        return new WorkCosts(turnNs, frameNs, ns, newsKibNs, connectionNs, commandNs, measured);
    }

    public WorkCosts withConnectionNs(long ns) {
        return new WorkCosts(turnNs, frameNs, kibNs, newsKibNs, ns, commandNs, measured);
    }

    public WorkCosts withMeasured(double factor) {
        return new WorkCosts(turnNs, frameNs, kibNs, newsKibNs, connectionNs, commandNs, factor);
    }

    long ofFrame(Service service, int bytes) {
        return frameNs + bytes * (service == Service.PEER ? newsKibNs : kibNs) / 1024;
    }
}
