package io.weft.testing.publish;

/** A machine's link, on which payloads queue in both directions. */
final class Wire {
    private static final int SPEEDS = 24;

    private final double bytesPerS;
    private long busyUntilNs;

    Wire(double bytesPerS) {
        this.bytesPerS = bytesPerS;
    }

    /** From two thirds to four thirds of the mean, and unlike for neighbours. */
    static double unevenSpeed(int machine) {
        return (2 + 2.0 * (machine * 7 % SPEEDS) / (SPEEDS - 1)) / 3;
    }

    /** Returns how long it is until these bytes have passed. */
    long carry(int bytes, long nowNs) {
        busyUntilNs = Math.max(busyUntilNs, nowNs) + (long) (bytes * 1e9 / bytesPerS);
        return busyUntilNs - nowNs;
    }
}
