package io.weft.testing.sim;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.DataDisk;
import io.weft.core.host.Disk;
import io.weft.core.host.FileStore;
import io.weft.core.host.Host;
import io.weft.core.host.RetryingStore;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.NodeConnectionLimit;
import io.weft.protocol.net.Service;
import io.weft.protocol.quota.Accounts;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One process, from its start to its end. */
public final class SimHost implements Host {
    private final SimAllocator allocator = new SimAllocator();
    private final SimWorld world;
    private final SimMachine machine;
    private final Settings settings;
    private final long monotonicOriginNs;
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final List<SimLoop> loops = new ArrayList<>();
    private final Map<Service, IntFunction<Lane>> services = new EnumMap<>(Service.class);
    private final Set<SimConnection> connections = new LinkedHashSet<>();
    private final HistoryGate historyGate = new HistoryGate();
    private final BackgroundBudget background = new BackgroundBudget();
    private final Accounts accounts = new Accounts();
    /** A tail cache takes all that it may, and many machines share this heap. */
    private final MemoryBudget memory = MemoryBudget.unlimited().with(MemoryUse.TAIL_CACHE, 16 << 20);

    private final NodeConnectionLimit nodeLimit = new NodeConnectionLimit();
    private boolean alive = true;
    private boolean paused;
    private boolean shakesHands;
    private long connects;
    private @Nullable String haltReason;

    SimHost(SimWorld world, SimMachine machine, Settings settings) {
        this.world = world;
        this.machine = machine;
        this.settings = settings;
        machine.memoryLimits().forEach(memory::with);
        this.monotonicOriginNs = world.random().nextLong(1L << 40, 1L << 50);
    }

    public SimAllocator allocator() {
        return allocator;
    }

    @Override
    public Settings settings() {
        return settings;
    }

    @Override
    public Accounts accounts() {
        return accounts;
    }

    @Override
    public BackgroundBudget background() {
        return background;
    }

    @Override
    public MemoryBudget memory() {
        return memory;
    }

    @Override
    public long fileDescriptors() {
        return machine.fileDescriptors();
    }

    @Override
    public int mostLanes() {
        return Host.super.mostLanes() + machine.lanesForCrowds();
    }

    @Override
    public MeterRegistry metrics() {
        return metrics;
    }

    @Override
    public Loop newLoop(String name) {
        SimLoop loop = new SimLoop(world, this, name);
        loops.add(loop);
        return loop;
    }

    @Override
    public List<DataDisk> disks() {
        machine.disks().values().forEach(disk -> disk.limitCalls(machine.disks().size() > 1));
        return machine.disks().entrySet().stream()
                .map(disk -> new DataDisk(disk.getKey(), disk.getValue().folder("data")))
                .toList();
    }

    @Override
    public @Nullable FileStore objectStore(Loop loop) {
        return settings().get(StoreSettings.ARCHIVE_URL).isEmpty()
                ? null
                : new RetryingStore(
                        loop,
                        world.objectStore(settings().get(StoreSettings.ARCHIVE_ENDPOINT))
                                .on(loop));
    }

    @Override
    public Disk rootDisk() {
        return machine.disk().folder("root");
    }

    @Override
    public void serve(Service service, List<Lane> lanes, IntUnaryOperator choice) {
        if (services.put(service, asked -> lanes.get(choice.applyAsInt(asked))) != null) {
            throw new IllegalStateException(service + " is served already");
        }
    }

    @Override
    public HistoryGate historyGate() {
        return historyGate;
    }

    /** Ends the process if that is expected, or its disk was made to fail. Otherwise there was no cause, and the test fails. */
    @Override
    public void halt(String reason) {
        if (!machine.mayHalt()) {
            throw new IllegalStateException("halted: " + reason);
        }
        haltReason = reason;
        end();
        throw new Stopped();
    }

    public @Nullable String haltReason() {
        return haltReason;
    }

    public SimMachine machine() {
        return machine;
    }

    /** How many of its connections to a machine have bytes that the thin link or the reader has not taken. */
    public int stalledSends(SimMachine to) {
        return (int) connections().stream()
                .filter(connection -> connection.peer().machine() == to && connection.unsentBytes() > 0)
                .count();
    }

    /** How many connections it has tried to open. */
    public long connects() {
        return connects;
    }

    /** Has bytes arrive on each new connection before any frame, as those of a TLS handshake do. */
    public void shakeHands() {
        shakesHands = true;
    }

    boolean shakesHands() {
        return shakesHands;
    }

    void countConnect() {
        connects++;
    }

    boolean isNode() {
        return !services.isEmpty();
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Breaks every connection of this process, dropping the frames that are under way. */
    public void resetConnections() {
        List.copyOf(connections).forEach(SimConnection::reset);
    }

    /** Has every connection to another machine go silent for good, as when a firewall forgets it. New ones work. */
    public void silenceConnections() {
        connections.forEach(SimConnection::silence);
    }

    long monotonicOriginNs() {
        return monotonicOriginNs;
    }

    /** Only connections count as descriptors here. */
    NodeConnectionLimit nodeLimit() {
        nodeLimit.setDescriptors(fileDescriptors() - (connections.size() - nodeLimit.sockets()));
        return nodeLimit;
    }

    Set<SimConnection> connections() {
        return connections;
    }

    @Nullable
    Lane lane(Endpoint endpoint) {
        IntFunction<Lane> lanes = services.get(endpoint.service());
        return lanes == null ? null : lanes.apply(endpoint.lane());
    }

    void setPaused(boolean pause) {
        paused = pause;
        loops.forEach(SimLoop::wake);
    }

    void end() {
        alive = false;
        List.copyOf(connections).forEach(SimConnection::abandon);
    }

    /** Unwinds the code of a process that ended in the middle of a task. */
    static final class Stopped extends Error {
        private static final long serialVersionUID = 1;

        Stopped() {
            super("the process has ended", null, false, false);
        }
    }
}
