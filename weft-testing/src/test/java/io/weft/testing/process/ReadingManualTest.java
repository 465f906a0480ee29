package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.GroupListener;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Receipt;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The loops of docs/reading.md and groups.md, with their blocking calls, on a real node. Each test has a topic and a group of its own. */
@Timeout(180)
class ReadingManualTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final int MESSAGES = 200;
    private static final int UNUSED_SLOT = IntStream.range(0, 256)
            .filter(slot ->
                    IntStream.range(0, MESSAGES).noneMatch(i -> Message.slotOf(("key" + i).getBytes(UTF_8)) == slot))
            .findFirst()
            .orElseThrow();
    private static final GroupListener COMMITS = new GroupListener() {
        @Override
        public void onRevoked(Reader reader, Set<Integer> slots) {
            reader.commit();
        }
    };

    private static LocalCluster cluster;
    private static Weft weft;
    private static int names;

    /** One turn of an application's loop. */
    private interface Turn {
        void run(Reader reader, Consumer<Message> charge);
    }

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = LocalCluster.temporary(folder, new Layout().nodes(1).faults(0));
        weft = cluster.connect();
    }

    @AfterAll
    static void stop() throws IOException {
        weft.close();
        cluster.close();
    }

    static Stream<Named<Turn>> committingLoops() {
        return Stream.of(
                Named.of("each-poll", (reader, charge) -> {
                    for (Message message : reader.poll(SECOND)) {
                        charge.accept(message);
                    }
                    reader.commit();
                }),
                Named.of("each-message", (reader, charge) -> {
                    for (Message message : reader.poll(SECOND)) {
                        charge.accept(message);
                        reader.commitAsync(message.position() + 1);
                    }
                }),
                Named.of(
                        "in-handler",
                        (reader, charge) -> reader.poll(SECOND, view -> {
                            charge.accept(view.toMessage());
                            reader.commitAsync(view.position() + 1);
                        })),
                Named.of("each-receipt", (reader, charge) -> {
                    for (Message message : reader.poll(SECOND)) {
                        charge.accept(message);
                        reader.commitAsync(message.receipt());
                    }
                }));
    }

    /** These leave the commit to their listener. */
    static Stream<Named<Turn>> otherLoops() {
        return Stream.of(
                Named.of(
                        "parallel",
                        (reader, charge) -> reader.poll(SECOND).parallelStream().forEach(message -> {
                            synchronized (charge) {
                                charge.accept(message);
                            }
                        })),
                Named.of(
                        "sorted",
                        (reader, charge) -> reader.poll(SECOND).stream()
                                .sorted(Comparator.comparingLong(Message::position))
                                .forEach(charge)),
                Named.of("copy", (reader, charge) -> new ArrayList<>(reader.poll(SECOND)).forEach(charge)),
                Named.of(
                        "listener-only", (reader, charge) -> reader.poll(SECOND).forEach(charge)),
                Named.of(
                        "stream",
                        (reader, charge) -> reader.poll(SECOND).stream().forEachOrdered(charge)),
                Named.of("seeking", (reader, charge) -> {
                    List<Message> messages = reader.poll(SECOND);
                    if (reader.isActive()) {
                        reader.seek(Set.of(UNUSED_SLOT), reader.position());
                    }
                    messages.forEach(charge);
                }),
                Named.of(
                        "handler-only",
                        (reader, charge) -> reader.poll(SECOND, view -> charge.accept(view.toMessage()))));
    }

    @ParameterizedTest
    @MethodSource("committingLoops")
    void aServiceThatStopsInGoodOrderLeavesNothingForTheNext(Turn turn) {
        String name = newName();
        List<Long> published = publish(name);
        List<Long> charged = new ArrayList<>();

        serve(name, turn, message -> charged.add(message.position()));
        serve(name, turn, message -> charged.add(message.position()));

        assertThat(charged).isEqualTo(published);
    }

    @ParameterizedTest
    @MethodSource({"committingLoops", "otherLoops"})
    void aServiceWhoseWorkFailsSkipsNothing(Turn turn) {
        for (int failing : new int[] {0, 10, MESSAGES - 1}) {
            String name = newName();
            List<Long> published = publish(name);
            List<Long> charged = new ArrayList<>();

            assertThatThrownBy(() -> serve(name, turn, message -> {
                        if (message.position() == published.get(failing)) {
                            throw new ArithmeticException();
                        }
                        charged.add(message.position());
                    }))
                    .isInstanceOf(ArithmeticException.class);
            serveWithReceipts(name, turn, message -> charged.add(message.position()));

            assertThat(charged).containsAll(published);
        }
    }

    @ParameterizedTest
    @MethodSource("otherLoops")
    void aCommitOfAllInACloseIsRefusedIfWorkMayHaveFailed(Turn turn) {
        String name = newName();
        publish(name);

        assertThatThrownBy(() -> serve(name, turn, message -> {}))
                .isInstanceOf(WeftException.class)
                .hasMessageContaining("commit(receipt)");

        assertThat(weft.groups().describe(name).members()).isEmpty();
        assertThat(weft.groups().describe(name).position()).hasValue(0);
    }

    @ParameterizedTest
    @MethodSource("otherLoops")
    void theManualsListenerCommitsExactlyWhatWasSavedHoweverTheListIsUsed(Turn turn) {
        String name = newName();
        List<Long> published = publish(name);
        List<Long> saved = new ArrayList<>();

        assertThatThrownBy(() -> serveWithReceipts(name, turn, message -> {
                    throw new ArithmeticException();
                }))
                .isInstanceOf(ArithmeticException.class);
        serveWithReceipts(name, turn, message -> saved.add(message.position()));
        serveWithReceipts(name, turn, message -> saved.add(message.position()));

        assertThat(saved).containsExactlyInAnyOrderElementsOf(published);
    }

    /** A poll that slept for its timeout would outlast the test. */
    @Test
    void catchingUpDoesNotWaitIfTheLastMessagesAreOfOtherTopics() {
        try (Reader reader = weft.reader().topics(newName()).fromEnd().open()) {
            publish(newName());
            long end = weft.log().bounds().end();

            while (reader.position() < end) {
                assertThat(reader.poll(Duration.ofHours(1))).isEmpty();
                assertThat(Thread.currentThread().isInterrupted()).isFalse();
            }
        }
    }

    @Test
    void theReadCommandCommitsABacklogThatItTakesOver() throws Exception {
        String name = "backlog";
        Reader idle =
                member(name).sessionTimeout(Duration.ofMinutes(5)).fromEnd().open();
        Process command = Cli.at(cluster.servers()).start("read --follow --shared --group", name, "--topic", name);
        try {
            while (idle.slots().size() != 128) {
                idle.poll(SECOND);
            }
            List<Long> published = publish(name);
            long end = published.get(MESSAGES - 1) + 1;
            while (weft.groups().describe(name).members().get(1).position().orElseThrow() < end) {
                Thread.sleep(50);
            }
            idle.close();
            BufferedReader lines = command.inputReader();
            for (int i = 0; i < MESSAGES; i++) {
                assertThat(lines.readLine()).isEqualTo("line");
            }
            // Nothing more is published, so only a commit of the backlog itself can end this wait.
            while (weft.groups().describe(name).position().orElseThrow() < end) {
                Thread.sleep(50);
            }
        } finally {
            command.toHandle().destroy();
            command.waitFor();
        }
    }

    private static void serve(String name, Turn turn, Consumer<Message> charge) {
        try (Reader reader = member(name).listener(COMMITS).untilEnd().open()) {
            while (!reader.isFinished()) {
                turn.run(reader, charge);
            }
        }
    }

    private static void serveWithReceipts(String name, Turn turn, Consumer<Message> charge) {
        AtomicReference<Receipt> saved = new AtomicReference<>();
        GroupListener listener = new GroupListener() {
            @Override
            public void onRevoked(Reader reader, Set<Integer> slots) {
                reader.commit(saved.get());
            }
        };
        try (Reader reader = member(name).listener(listener).untilEnd().open()) {
            saved.set(reader.receipt());
            while (!reader.isFinished()) {
                turn.run(reader, charge);
                saved.set(reader.receipt());
            }
        }
    }

    private static ReaderBuilder member(String name) {
        return weft.reader().group(name).sharedByKey().topics(name);
    }

    private static synchronized String newName() {
        return "orders-" + ++names;
    }

    private static List<Long> publish(String topic) {
        try (Publisher publisher = weft.publisher().open()) {
            return IntStream.range(0, MESSAGES)
                    .mapToObj(i -> publisher.publish(topic, ("key" + i).getBytes(UTF_8), "line".getBytes(UTF_8)))
                    .toList()
                    .stream()
                    .map(position -> position.join())
                    .toList();
        }
    }
}
