package io.weft.core.broker;

/**
 * The window that a lane offers each of its connections, so that clients wait before they would be refused.
 *
 * <p>It is one number for all of them, steered to keep the ring at most three quarters full, and held under the {@link
 * DelayLimit}. A quiet connection never
 * reaches it, and the busy ones split the rest evenly. Units that wait for a stalled shard are left out of the reckoning,
 * so that they do not close the window for everyone else.
 */
final class Share {
    private static final double TARGET = 0.75;

    private final int capacity;
    private final DelayLimit limit;
    private double window;
    private double carried;
    private int stalledUnits;
    private int units;
    private int clients;
    // The highest values since the last steering.
    private int peakUnits;
    private int peakClients;
    private int peakUnitsOfOne;

    Share(int capacity, int unitBytes) {
        this.limit = new DelayLimit(capacity, unitBytes);
        this.capacity = capacity;
        this.window = TARGET * capacity;
    }

    /** Fractions of a unit are carried over to the next offer, or small windows would all jump together. */
    int windowUnits() {
        double exact = Math.min(window, limit.units()) + carried;
        carried = exact - (int) exact;
        return stalledUnits + Math.max(1, (int) exact);
    }

    /** About the same, without its fraction. */
    int leastWindowUnits() {
        return (int) Math.min(window, limit.units());
    }

    boolean isAtRest() {
        return units == 0 && window >= TARGET * capacity;
    }

    void onStored(long delayNs, int batchUnits) {
        limit.onStored(delayNs, batchUnits);
    }

    /** Notes a change in what a client has in the ring. */
    void count(Client client, int change) {
        clients += Integer.signum(client.units + change) - Integer.signum(client.units);
        client.units += change;
        units += change;
        peakUnits = Math.max(peakUnits, units);
        peakClients = Math.max(peakClients, clients);
        peakUnitsOfOne = Math.max(peakUnitsOfOne, client.units);
    }

    void steer(int newStalledUnits, long unqueuedNs, long nowNs) {
        limit.steer(peakUnitsOfOne, peakUnits, peakClients, unqueuedNs, nowNs);
        stalledUnits = Math.min(newStalledUnits, capacity - 1);
        int room = capacity - stalledUnits;
        double error = TARGET - Math.min(1, (double) Math.max(0, peakUnits - stalledUnits) / room);
        // A window above what anyone uses holds nobody back. It opens slowly, since clients hear of it late.
        window = error < 0 ? Math.min(window, peakUnitsOfOne) * (1 + error / 2) : window * (1 + error * error);
        // An even split is always safe, so a stall does not leave the window shut.
        window = Math.min(TARGET * room, Math.max(window, TARGET * room / Math.max(1, peakClients)));
        peakUnits = units;
        peakClients = clients;
        peakUnitsOfOne = 0;
    }
}
