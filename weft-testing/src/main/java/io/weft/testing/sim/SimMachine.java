package io.weft.testing.sim;

import io.weft.core.host.Settings;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A machine with an address, a disk and a clock, which runs at most one process. Faults are staged here. */
public final class SimMachine {
    public static final long FIRST_WALL_MS = 1_800_000_000_000L;

    private final SimWorld world;
    private final String address;
    private final SimDisk disk;
    private final Map<String, SimDisk> disks = new LinkedHashMap<>();
    private final Traffic traffic = new Traffic();
    private final Map<MemoryUse, Long> memoryLimits = new EnumMap<>(MemoryUse.class);
    private final Map<SimMachine, Principal> principalsAt = new HashMap<>();
    private @Nullable SimHost host;
    private @Nullable SimCores cores;
    private Principal principal = Principal.TRUSTED;
    private int release = Connection.RELEASE;
    private boolean powered = true;
    private boolean mayHalt;
    private long fileDescriptors = Long.MAX_VALUE;
    private int lanesForCrowds;
    private long clockStepMs;
    private long runningNs = 1;
    private long periodNs = 1;
    private long turns;

    SimMachine(SimWorld world, String address) {
        this.world = world;
        this.address = address;
        this.disk = addDisk("first");
    }

    public String address() {
        return address;
    }

    /** The first disk, which has the root's folder. */
    public SimDisk disk() {
        return disk;
    }

    /** The data disks by name. Change them only while no process runs. */
    public Map<String, SimDisk> disks() {
        return disks;
    }

    public SimDisk addDisk(String name) {
        SimDisk added = new SimDisk(world, this::cutPower);
        disks.put(name, added);
        return added;
    }

    public Traffic traffic() {
        return traffic;
    }

    /** Starts a process. Give it its first work through {@code host.newLoop(name).execute(...)}. */
    public SimHost start(Settings settings) {
        if (isRunning()) {
            throw new IllegalStateException(address + " runs a process already");
        }
        powered = true;
        SimHost started = new SimHost(world, this, settings);
        host = started;
        world.network().changed();
        return started;
    }

    /** A new loop for a client or a test, in this machine's process, which is started if need be. */
    public Loop newLoop() {
        SimHost current = host;
        return (current != null && current.isAlive() ? current : start(new Settings(Map.of()))).newLoop("client");
    }

    /** The latest process, which may have ended. */
    public @Nullable SimHost host() {
        return host;
    }

    public boolean isRunning() {
        return host != null && host.isAlive();
    }

    /** Kills the process. Its connections are reset, and unsynced writes stay in the page cache. */
    public void kill() {
        if (host != null) {
            host.end();
        }
    }

    /** Cuts the power. Peers hear nothing until the next start, and unsynced writes are kept, torn or lost by chance. */
    public void cutPower() {
        powered = false;
        kill();
        disks.values().forEach(SimDisk::losePower);
    }

    public void pause() {
        if (host != null) {
            host.setPaused(true);
        }
    }

    public void resume() {
        if (host != null) {
            host.setPaused(false);
        }
    }

    /** Lets the machine's threads run only in the first part of each period. With the whole period, they always run. */
    public void starve(Duration running, Duration period) {
        runningNs = running.toNanos();
        periodNs = period.toNanos();
    }

    /** From now on its work takes time, on so many cores. Until this is called, work takes none. */
    public void limitCores(int count, WorkCosts costs) {
        cores = new SimCores(world, count, costs);
    }

    /** How long its cores have worked in all, since they were limited. */
    public long busyNs() {
        return cores == null ? 0 : cores.busyNs();
    }

    @Nullable
    SimCores cores() {
        return cores;
    }

    /** How often its threads have woken. Unless work takes time here, real threads wake less often. */
    public long turns() {
        return turns;
    }

    void countTurn() {
        turns++;
    }

    /** When a thread that is ready at a time gets a processor. */
    long scheduledNs(long readyNs) {
        long phaseNs = readyNs % periodNs;
        return phaseNs < runningNs ? readyNs : readyNs - phaseNs + periodNs;
    }

    public void stepClock(Duration step) {
        clockStepMs += step.toMillis();
    }

    /** Bounds one use of memory, from the next start on. The others have no bound. */
    public void limitMemory(MemoryUse use, long bytes) {
        memoryLimits.put(use, bytes);
    }

    /** Sets the limit that a process reads at its start. Only its own limit on other nodes' connections heeds it. */
    public void limitFileDescriptors(long limit) {
        fileDescriptors = limit;
    }

    long fileDescriptors() {
        return fileDescriptors;
    }

    /** Gives its next process the cores for so many lanes beyond its setting. */
    public void setLanesForCrowds(int lanes) {
        lanesForCrowds = lanes;
    }

    int lanesForCrowds() {
        return lanesForCrowds;
    }

    Map<MemoryUse, Long> memoryLimits() {
        return memoryLimits;
    }

    /** Sets who this machine is to the servers that it connects to. */
    public void actAs(Principal who) {
        principal = who;
    }

    /** The same for one server, whose copy of the users may differ from the others'. */
    public void actAs(Principal who, SimMachine server) {
        principalsAt.put(server, who);
    }

    /** Has both ends of its connections take the other for an earlier release, so that they use its formats. */
    public void speakRelease(int earlier) {
        release = earlier;
    }

    /** Lets its processes stop by themselves, which otherwise fails the test. See {@link SimHost#haltReason}. */
    public void expectHalt() {
        mayHalt = true;
    }

    boolean mayHalt() {
        return mayHalt || disk.hasFailed();
    }

    int release() {
        return release;
    }

    Principal principalAt(SimMachine server) {
        return principalsAt.getOrDefault(server, principal);
    }

    boolean isPowered() {
        return powered;
    }

    public long wallMs() {
        return FIRST_WALL_MS + clockStepMs + world.nowNs() / 1_000_000;
    }

    @Override
    public String toString() {
        return address;
    }
}
