package io.weft.testing.cluster;

import static java.time.Duration.ofMillis;

import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Counts what crosses the links of a large simulated cluster. All that a connection sends in one turn is one packet. */
@Command(
        name = "links",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Publishes single messages in the simulator, and shows who sends what.")
public final class LinkCensus implements Runnable {
    private static final int STEPS_IN_MS = 10;
    private static final int PUBLISHERS_OF_A_CLIENT = 1_000;

    @Option(names = "--brokers")
    private int brokers = 48;

    @Option(names = "--shards", description = "Each has a sequencer of its own")
    private int shards = 4;

    @Option(
            names = "--voters-sequence",
            description = "The voters are the sequencers, so the leader may have all shards")
    private boolean votersSequence;

    @Option(names = "--clients")
    private int clients = 24;

    @Option(names = "--readers", description = "Each is a client of its own, and reads one topic")
    private int readerCount = 64;

    @Option(names = "--topics")
    private int topics = 64;

    @Option(names = "--rate", description = "Messages a second")
    private int rate = 660_000;

    @Option(names = "--size", description = "Bytes in a message. A load of few bytes goes to few brokers")
    private int size = 1;

    @Option(names = "--set", paramLabel = "KEY=VALUE")
    private Map<String, String> settings = new HashMap<>();

    private final SimCluster cluster = new SimCluster(1, 2);
    private final SimWorld world = cluster.world();
    private final List<Publisher> publishers = new ArrayList<>();
    private final List<Reader> readers = new ArrayList<>();
    private final Map<Route, Long> lastSentNs = new HashMap<>();
    private final Map<String, Map<SimMachine, Sent>> byKind = new TreeMap<>();

    private record Route(SimMachine from, SimMachine to, Service service, FrameType type) {}

    private record Sent(long bytes, long packets) {
        static final Sent NOTHING = new Sent(0, 0);

        Sent plus(Sent other) {
            return new Sent(bytes + other.bytes, packets + other.packets);
        }

        String over(Duration time) {
            return "%9.1f %9d".formatted(bytes / 1e3 / time.toMillis(), packets * 1000 / time.toMillis());
        }
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LinkCensus()).execute(arguments));
    }

    @Override
    public void run() {
        start();
        publish(rate / 10, ofMillis(2_500));
        publish(rate, ofMillis(700));
        world.network().intercept(this::count);
        Duration time = ofMillis(1_000);
        Map<SimMachine, Long> turns = new HashMap<>();
        cluster.machines().forEach(machine -> turns.put(machine, machine.turns()));
        List<Long> waitsNs = publish(rate, time);
        turns.replaceAll((machine, before) -> (machine.turns() - before) * 1000 / time.toMillis());

        System.out.printf("%-30s%19s%19s%19s%n", "MB/s and packets/s sent by", "all", "the leader", "the busiest");
        SimMachine leader = cluster.machine(cluster.status().rootLeader());
        byKind.forEach((kind, senders) -> System.out.printf(
                "%-30s%s%s%s%n",
                kind,
                senders.values().stream().reduce(Sent.NOTHING, Sent::plus).over(time),
                senders.getOrDefault(leader, Sent.NOTHING).over(time),
                Collections.max(senders.values(), Comparator.comparingLong(Sent::bytes))
                        .over(time)));
        System.out.printf(
                "%-30s%19d%19d%19d%n",
                "wake-ups of nodes",
                turns.values().stream().mapToLong(Long::longValue).sum(),
                turns.get(leader),
                Collections.max(turns.values()));
        System.out.printf(
                "%d acknowledged a second, p50 %.1f ms, p99 %.1f ms%n",
                waitsNs.size() * 1000L / time.toMillis(),
                waitsNs.get(waitsNs.size() / 2) / 1e6,
                waitsNs.get(waitsNs.size() / 100 * 99) / 1e6);
    }

    private void start() {
        cluster.set("segment.bytes", "4MiB").set("index.cache.bytes", "16MiB").set("shard.checkpoint.time", "10s");
        cluster.set("root.snapshot.entries", "8192").set("shards", String.valueOf(shards));
        settings.forEach(cluster::set);
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", votersSequence ? "root,sequencer" : "root"));
        IntStream.range(0, votersSequence ? 0 : shards).forEach(i -> cluster.addNode("sequencer"));
        IntStream.range(0, brokers).forEach(i -> cluster.addNode("broker"));
        world.network().setDelay(ofMillis(1));
        cluster.start();
        for (int i = 0; i < readerCount; i++) {
            readers.add(cluster.await(cluster.client("reader" + i)
                    .reader()
                    .topics("topic-" + i % topics)
                    .openAsync()));
        }
        for (int i = 0; i < clients; i++) {
            Weft client = cluster.client("writer" + i);
            IntStream.range(0, PUBLISHERS_OF_A_CLIENT)
                    .mapToObj(each -> client.publisher().openAsync())
                    .toList()
                    .forEach(opening -> publishers.add(cluster.await(opening)));
        }
    }

    /** Returns the waits for acknowledgements, sorted. */
    private List<Long> publish(int messagesPerS, Duration time) {
        List<Long> waitsNs = new ArrayList<>();
        for (long step = 0, sent = 0; step < time.toMillis() * STEPS_IN_MS; step++) {
            long sentNs = world.nowNs();
            for (; sent < step * messagesPerS / 1000 / STEPS_IN_MS; sent++) {
                publishers
                        .get(world.random().nextInt(publishers.size()))
                        .publish("topic-" + world.random().nextInt(topics), new byte[size])
                        .thenRun(() -> waitsNs.add(world.nowNs() - sentNs));
            }
            readers.forEach(reader -> reader.poll(Duration.ZERO));
            world.run(ofMillis(1).dividedBy(STEPS_IN_MS));
        }
        return waitsNs.stream().sorted().toList();
    }

    private SimNetwork.Verdict count(SimNetwork.Frame frame) {
        if (frame.from() != frame.to()) {
            Long beforeNs =
                    lastSentNs.put(new Route(frame.from(), frame.to(), frame.service(), frame.type()), world.nowNs());
            Sent sent = new Sent(
                    Connection.HEADER_BYTES + frame.body().readableBytes(),
                    beforeNs != null && beforeNs == world.nowNs() ? 0 : 1);
            for (String kind : List.of(frame.service() + " " + frame.type(), "all")) {
                byKind.computeIfAbsent(kind, first -> new HashMap<>()).merge(frame.from(), sent, Sent::plus);
            }
            byKind.computeIfAbsent("all, received", first -> new HashMap<>()).merge(frame.to(), sent, Sent::plus);
        }
        return SimNetwork.Verdict.DELIVER;
    }
}
