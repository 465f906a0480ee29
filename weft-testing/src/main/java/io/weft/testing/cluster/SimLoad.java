package io.weft.testing.cluster;

import io.weft.cli.check.Checker;
import io.weft.cli.check.Verdict;
import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Message;
import io.weft.client.Weft;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Checked load on a {@link SimCluster}: skewed publishers with and without names, a plain and a filtered reader, an
 * exclusive and a shared group, and questions about the end of the log. Everything goes to a {@link Checker}.
 */
public final class SimLoad implements SimClients {
    private static final Duration POLL_PAUSE = Duration.ofMillis(20);
    private static final Duration PATIENCE = Duration.ofSeconds(120);

    private final SimCluster cluster;
    private final SimWorld world;
    private final Checker checker = new Checker();
    private final List<Client> clients = new ArrayList<>();
    private final Duration deliveryTimeout;
    private Consumer<Message> onDelivered = message -> {};
    private long numbers;
    private boolean publishing = true;
    private boolean reading = true;

    /** Starts about {@code batchesPerS} batches a second, from as many publishers, on three machines. */
    public SimLoad(SimCluster cluster, int publishers, int batchesPerS, Duration deliveryTimeout) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.deliveryTimeout = deliveryTimeout;
        for (int i = 0; i < 3; i++) {
            clients.add(new Client("client" + i));
        }
        for (int i = 0; i < publishers; i++) {
            clients.get(i % clients.size()).addPublisher(i % 4 == 1);
        }
        clients.get(0).addReader(new SimReader.Kind("", false, -1));
        clients.get(1).addReader(new SimReader.Kind("", false, 1));
        for (Client client : clients.subList(1, 3)) {
            client.addReader(new SimReader.Kind("exclusive", false, -1));
            client.addReader(new SimReader.Kind("shared", true, -1));
        }
        publishSoon(1_000_000_000L / batchesPerS);
        pollSoon();
    }

    public SimLoad(SimCluster cluster) {
        this(cluster, 12, 200, Duration.ofSeconds(30));
    }

    @Override
    public List<SimMachine> machines() {
        return clients.stream()
                .map(client -> cluster.clientMachine(client.name))
                .toList();
    }

    /** How many messages have been acknowledged. */
    public long acknowledged() {
        return publishers().mapToLong(SimPublisher::acknowledged).sum();
    }

    /** The longest that a batch has waited for its acknowledgement since the last call, or is waiting still. */
    public Duration takeLongestWait() {
        return Duration.ofNanos(
                publishers().mapToLong(SimPublisher::takeLongestWaitNs).max().orElse(0));
    }

    /** The 99th percentile of the batches' waits for their acknowledgements, since the last call. */
    public Duration takeWaitP99() {
        List<Long> waitsNs = publishers()
                .flatMap(publisher -> publisher.takeWaitsNs().stream())
                .sorted()
                .toList();
        return Duration.ofNanos(waitsNs.isEmpty() ? 0 : waitsNs.get(waitsNs.size() * 99 / 100));
    }

    /** How far the plain reader has come. */
    @Override
    public long delivered() {
        return clients.get(0).readers.get(0).position();
    }

    /** The listener gets all that readers of the whole log get, and so every message below {@link #delivered}, some more than once. */
    public void onDelivered(Consumer<Message> listener) {
        onDelivered = listener;
    }

    /** Kills the process of one of the three clients, and starts it again. */
    @Override
    public void crashClient(int index) {
        Client client = clients.get(index);
        cluster.clientMachine(client.name).kill();
        client.publishers.forEach(SimPublisher::abandon);
        client.readers.forEach(SimReader::abandon);
        client.weft = cluster.client(client.name);
    }

    /**
     * Demands a new acknowledgement for every publisher, stops the load, has all readers and one new one read to the end,
     * and fails on any broken promise. Heal the faults first.
     */
    public Verdict finish() {
        demandProgress();
        publishing = false;
        world.runUntil(
                "every batch has an outcome", PATIENCE, () -> publishers().allMatch(SimPublisher::isSettled));
        long end = cluster.status().end();
        clients.get(2).addReader(new SimReader.Kind("", false, -1));
        world.runUntil("every reader is at " + end, PATIENCE, () -> haveRead(end));
        awaitCommitted("exclusive", end);
        awaitCommitted("shared", end);
        world.runUntil("every group's members have their places", PATIENCE, this::areGroupsActive);
        reading = false;
        readers().filter(SimReader::isActive).forEach(reader -> reader.claim(end));
        Verdict verdict = checker.finish();
        if (verdict.violations() > 0) {
            throw new AssertionError("seed " + world.seed() + ": " + verdict);
        }
        return verdict;
    }

    private void demandProgress() {
        Map<SimPublisher, Long> owing = new LinkedHashMap<>();
        publishers().forEach(publisher -> owing.put(publisher, world.nowNs()));
        long endNs = world.nowNs() + PATIENCE.toNanos();
        while (!owing.isEmpty()) {
            requireTime(endNs, owing.keySet().iterator().next() + " gets no acknowledgement after healing");
            owing.keySet().forEach(publisher -> publisher.publish(1));
            world.run(POLL_PAUSE);
            owing.entrySet().removeIf(each -> each.getKey().newestAcknowledgedSentNs >= each.getValue());
        }
    }

    private boolean haveRead(long end) {
        return readers().filter(reader -> reader.kind().group().isEmpty()).allMatch(reader -> reader.position() >= end);
    }

    private boolean areGroupsActive() {
        return readers().filter(reader -> reader.kind().shared()).allMatch(SimReader::isActive)
                && readers().anyMatch(reader -> reader.kind().group().equals("exclusive") && reader.isActive());
    }

    /** A group's members may all be at the end while a dead one still owns keys, so the group itself is asked. */
    private void awaitCommitted(String group, long end) {
        long endNs = world.nowNs() + PATIENCE.toNanos();
        Groups groups = clients.get(0).weft.groups();
        while (cluster.await(groups.describeAsync(group)
                                .thenApply(GroupInfo::position)
                                .exceptionally(failure -> OptionalLong.empty()))
                        .orElse(-1)
                < end) {
            requireTime(endNs, "group " + group + " does not commit position " + end);
            world.run(POLL_PAUSE);
        }
    }

    private void requireTime(long endNs, String problem) {
        if (world.nowNs() > endNs) {
            throw new AssertionError("seed " + world.seed() + ": " + problem + "; " + cluster.status());
        }
    }

    private void publishSoon(long meanGapNs) {
        world.after(Duration.ofNanos((long) (world.random().nextExponential() * meanGapNs)), () -> {
            if (publishing) {
                Client client = clients.get(world.random().nextInt(clients.size()));
                double skewed = Math.pow(world.random().nextDouble(), 3);
                SimPublisher publisher = client.publishers.get((int) (skewed * client.publishers.size()));
                int burst = world.random().nextInt(10) == 0 ? 4 : 1;
                for (int i = 0; i < burst; i++) {
                    publisher.publish(1 + world.random().nextInt(4));
                }
                publishSoon(meanGapNs);
            }
        });
    }

    private void pollSoon() {
        world.after(POLL_PAUSE, () -> {
            if (reading) {
                readers().forEach(SimReader::poll);
                if (world.random().nextInt(10) == 0) {
                    long askedNs = world.nowNs();
                    clients.get(world.random().nextInt(clients.size()))
                            .weft
                            .log()
                            .boundsAsync()
                            .thenAccept(bounds -> checker.endSeen(bounds.end(), askedNs, world.nowNs()));
                }
                pollSoon();
            }
        });
    }

    private Stream<SimPublisher> publishers() {
        return clients.stream().flatMap(client -> client.publishers.stream());
    }

    private Stream<SimReader> readers() {
        return clients.stream().flatMap(client -> client.readers.stream());
    }

    private final class Client {
        private final String name;
        private final List<SimPublisher> publishers = new ArrayList<>();
        private final List<SimReader> readers = new ArrayList<>();
        private Weft weft;

        Client(String name) {
            this.name = name;
            this.weft = cluster.client(name);
        }

        void addPublisher(boolean named) {
            publishers.add(new SimPublisher(
                    world, checker, () -> weft.publisher().deliveryTimeout(deliveryTimeout), () -> numbers++, named));
        }

        void addReader(SimReader.Kind kind) {
            readers.add(new SimReader(
                    checker,
                    () -> weft.reader().sessionTimeout(Duration.ofSeconds(1)),
                    () -> numbers++,
                    kind,
                    message -> onDelivered.accept(message)));
        }
    }
}
