package io.weft.testing.process;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;

import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.client.BatchCallback;
import io.weft.client.Bounds;
import io.weft.client.GroupInfo;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import io.weft.protocol.admin.AccessMessages;
import io.weft.protocol.admin.AccessMessages.AddUser;
import io.weft.protocol.admin.AccessMessages.Rights;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.netty.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Weft's own clients at the limits of docs/security.md, docs/client.md and docs/reading.md. */
final class NativeCrowd {
    static final String LARGE_TOPIC = "large";

    private static final int CONNECTIONS = 1500;
    private static final int FOLLOWERS = 12;
    private static final int NAME_CHARS = 249;
    private static final Duration READING = ofSeconds(10);

    private final LocalCluster cluster;
    private final Crowd crowd;
    private final Weft tables;

    NativeCrowd(LocalCluster cluster, Crowd crowd) throws IOException {
        this.cluster = cluster;
        this.crowd = crowd;
        this.tables = client();
    }

    void start() throws IOException {
        publishLargeBatches();
        readAtManyPlaces();
        followLargeBatches();
        fillTables();
        crowd.repeat("connections", 1, ofSeconds(20), round -> holdConnections());
    }

    /** The publishers are opened, and their topics made, before the tables of both are full. */
    private void publishLargeBatches() throws IOException {
        Weft weft = client();
        List<Publisher> plain = IntStream.range(0, 6)
                .mapToObj(i -> weft.publisher().maxMessageBytes(8 << 20).open())
                .toList();
        Publisher compressing = weft.publisher().compression(Compression.LZ4).open();
        compressing.publish(LARGE_TOPIC, new byte[0]).join();
        byte[] largest = new byte[8 << 20];
        crowd.repeat("largest batches", 4, ofSeconds(15), round -> publishFullBatch(plain.get(round % 4)));
        crowd.repeat("compressed batches", 1, ofSeconds(10), round -> publishFullBatch(compressing));
        crowd.repeat("largest messages", 2, ofSeconds(5), round -> {
            plain.get(4 + round % 2).publish(LARGE_TOPIC, largest).join();
            return 1;
        });
    }

    static long publishFullBatch(Publisher publisher) {
        byte[] value = new byte[Batches.MAX_BYTES / Batches.MAX_MESSAGES - 32];
        MessageBatch batch = publisher.newBatch();
        for (int i = 0; i < Batches.MAX_MESSAGES; i++) {
            batch.add(LARGE_TOPIC, null, value);
        }
        CompletableFuture<Long> ordered = new CompletableFuture<>();
        publisher.publish(batch, new BatchCallback() {
            @Override
            public void onOrdered(long firstPosition, int messages) {
                ordered.complete(1L);
            }

            @Override
            public void onFailed(PublishException cause, int messages) {
                ordered.completeExceptionally(cause);
            }
        });
        return ordered.join();
    }

    private void readAtManyPlaces() throws IOException {
        List<Weft> wefts = List.of(client(), client(), client(), client());
        List<String> most = IntStream.range(0, Filter.MAX_TOPICS)
                .mapToObj(i -> longName("topic", i))
                .toList();
        crowd.repeat(
                "filtered readers",
                40,
                ofSeconds(10),
                round -> read(wefts, round, reader -> reader.topics(LARGE_TOPIC)));
        crowd.repeat("plain readers", 10, ofSeconds(10), round -> read(wefts, round, reader -> reader));
        crowd.repeat("largest filters", 20, ofSeconds(10), round -> read(wefts, round, reader -> reader.topics(most)));
    }

    /** Each client has a filter or a subscription of its own, by which a node could multiply a batch. */
    private void followLargeBatches() {
        crowd.repeat(
                "key shares at the end",
                FOLLOWERS,
                ofSeconds(5),
                round -> follow(reader -> reader.keyShare(round % FOLLOWERS, FOLLOWERS)));
        crowd.repeat("subscribers", FOLLOWERS, ofSeconds(5), round -> follow(reader -> reader));
    }

    private long follow(UnaryOperator<ReaderBuilder> filter) throws IOException {
        long messages = 0;
        try (Weft weft = connect();
                Reader reader = filter.apply(
                                weft.reader().topics(LARGE_TOPIC).fromEnd().bufferBytes(1 << 20))
                        .open()) {
            for (long endNs = System.nanoTime() + 2 * READING.toNanos(); System.nanoTime() - endNs < 0; ) {
                messages += reader.poll(ofSeconds(1), message -> {});
            }
        }
        return messages;
    }

    /** Reads slowly from a random place. It returns the number of positions that it passed. */
    private static long read(List<Weft> wefts, int round, UnaryOperator<ReaderBuilder> filter) {
        Weft weft = wefts.get(round % wefts.size());
        Bounds bounds = weft.log().bounds();
        long from = ThreadLocalRandom.current().nextLong(bounds.start(), bounds.end());
        try (Reader reader =
                filter.apply(weft.reader().from(from).bufferBytes(1 << 20)).open()) {
            for (long endNs = System.nanoTime() + READING.toNanos(); System.nanoTime() - endNs < 0; ) {
                reader.poll(ofSeconds(1), message -> {});
                Drill.sleep(ofSeconds(1));
            }
            return reader.position() - from;
        }
    }

    private void fillTables() throws IOException {
        Publisher publisher = tables.publisher().open();
        crowd.repeat("topics", 16, ZERO, round -> done(publisher.publish(longName("topic", round), new byte[0])));
        crowd.repeat(
                "groups",
                48,
                ZERO,
                round -> done(tables.groups().commitOffsetsAsync(longName("group", round), 0, Map.of())));
        crowd.repeat("largest commits", 8, ofSeconds(2), round -> {
            Map<String, GroupInfo.Offset> offsets = IntStream.range(0, 15_000)
                    .boxed()
                    .collect(Collectors.toMap(i -> "partition-" + i, i -> new GroupInfo.Offset(round, "")));
            return done(tables.groups().commitOffsetsAsync("offsets-" + round % 64, 0, offsets));
        });
        crowd.repeat("members", 1, Duration.ofMillis(20), round -> {
            tables.reader()
                    .group("members")
                    .sharedByKey()
                    .topics("quiet")
                    .fromEnd()
                    .bufferBytes(1024)
                    .open();
            return 1;
        });
        crowd.repeat(
                "lists of groups",
                4,
                ofSeconds(5),
                round -> done(tables.groups().listAsync()));
        crowd.repeat("lists of topics", 4, ofSeconds(5), round -> done(tables.topicsAsync()));
        crowd.repeat("publishers", 64, ZERO, round -> done(tables.publisher().openAsync()));
        crowd.repeat(
                "names",
                16,
                ZERO,
                round -> done(tables.publisher().name(longName("name", round)).openAsync()));
        List<String> rights = IntStream.range(0, 200).mapToObj(i -> "t" + i).toList();
        crowd.repeat("users", 2, ZERO, round -> {
            User user = new User(
                    "user-" + round, AccessMessages.hash("" + round), new Rights(rights, List.of(), List.of(), false));
            return done(tables.admin().change(new AddUser(user, 0)));
        });
    }

    /** Returns how many were still open at the end. */
    private long holdConnections() throws IOException {
        AtomicLong open = new AtomicLong();
        try (Transport transport = new Transport(cluster.credentials(), Throwable::printStackTrace)) {
            Loop loop = transport.newLoop("connections");
            Routes routes = new Routes().onClose((session, why) -> open.decrementAndGet());
            for (LocalNode node : cluster.nodes()) {
                Endpoint broker = new Endpoint(node.address(), Service.BROKER);
                open.addAndGet(CONNECTIONS);
                IntStream.range(0, CONNECTIONS).forEach(i -> loop.execute(() -> Session.connect(loop, broker, routes)));
            }
            Drill.sleep(ofSeconds(10));
            return open.get();
        }
    }

    private Weft client() throws IOException {
        return crowd.keep(connect());
    }

    private Weft connect() throws IOException {
        return Weft.builder(cluster.servers())
                .credentials(cluster.credentials())
                .threads(1)
                .connect();
    }

    private static long done(CompletableFuture<?> call) {
        call.join();
        return 1;
    }

    private static String longName(String kind, int number) {
        String start = kind + "-" + number + "-";
        return start + "x".repeat(NAME_CHARS - start.length());
    }
}
