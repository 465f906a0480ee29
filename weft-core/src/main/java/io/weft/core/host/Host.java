package io.weft.core.host;

import io.micrometer.core.instrument.MeterRegistry;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.quota.Accounts;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** All that a node gets from the world. A process and the simulator each provide one. Any loop may call it. */
public interface Host {
    Settings settings();

    /** Whatever a role keeps in memory, beyond a small fixed amount, it draws from this. */
    MemoryBudget memory();

    /** Work that can wait draws from this, so that it yields to appends. */
    BackgroundBudget background();

    /** Whatever serves a user draws on its allowances. */
    Accounts accounts();

    /** How many files and sockets the process may have open. */
    long fileDescriptors();

    /** How many lanes a broker has the cores and the memory for, should a crowd of publishers connect. */
    default int mostLanes() {
        return settings().get(NodeSettings.LANES);
    }

    MeterRegistry metrics();

    /** Starts a thread. A loop that serves no connections may block on the disk. */
    Loop newLoop(String name);

    /** The data folders, one for each disk. */
    List<DataDisk> disks();

    /** The root's folder, which may be on a disk of its own. */
    Disk rootDisk();

    /** The store that {@code archive.url} names, for one loop, or null if there is none. */
    default @Nullable FileStore objectStore(Loop loop) {
        return null;
    }

    /** Whether another cluster that is as secure as this one would let it in as a standby. */
    default boolean hasPartnerCredentials() {
        return true;
    }

    /** Starts accepting connections for a service. Until then they are refused as unavailable. */
    default void serve(Service service, List<Lane> lanes) {
        serve(service, lanes, asked -> asked % lanes.size());
    }

    /** The same, where {@code choice} gives the index of a connection's lane from the number that it asks for, on any thread. */
    void serve(Service service, List<Lane> lanes, IntUnaryOperator choice);

    /** Keeps connections of other histories away from the services. */
    HistoryGate historyGate();

    /** Ends the process at once, because it cannot go on safely. */
    void halt(String reason);

    /** One loop of a service, and what it does with its sessions. */
    record Lane(Loop loop, Routes routes) {}
}
