package io.weft.testing.cluster;

import io.weft.testing.sim.SimMachine;
import java.util.List;

/** The clients of a load, as {@link RandomFaults} sees them. */
public interface SimClients {
    List<SimMachine> machines();

    /** The log may be trimmed up to here. */
    long delivered();

    void crashClient(int index);
}
