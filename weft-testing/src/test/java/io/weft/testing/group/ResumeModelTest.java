package io.weft.testing.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Bookmark;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.protocol.batch.Routing;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restarts groups and readers with bookmarks every few messages, amid trims, floors, compaction, seeks and resets. Each gets every
 * message and the true state of a table, or is told. Unless it shares its keys, it is told just once of each loss, and of nothing else.
 */
class ResumeModelTest extends OnKeptLog {
    private static final String TABLE = "table";

    /** The positions that trims and floors have taken. */
    private final Set<Long> gone = new HashSet<>();

    private SplittableRandom random;
    private boolean restless;

    /** A seek ends what a reader has accepted, so a table is built again. One that went on seeking would never be whole. */
    private boolean seeks = true;

    private enum Kind {
        BOOKMARK,
        EXCLUSIVE,
        SHARED
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachGetsEverythingOrIsToldOnce(long seed) {
        runModel(seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void alsoIfItStopsAfterEachMessageWithLaterOnesUnfinished(long seed) {
        restless = true;
        runModel(seed);
    }

    private void runModel(long seed) {
        random = new SplittableRandom(seed);
        log.create("audit", KeptLog.FOR_EVER);
        log.create("plain", Map.of());
        log.create(TABLE, Map.of("compact", "true", "delete.retention.ms", "1000"));
        List<Program> programs = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            programs.add(new Program(kind, TABLE));
            programs.add(new Program(kind, "audit", "plain"));
            programs.add(new Program(kind, "audit", "plain", TABLE));
        }
        for (int step = 0; step < 60; step++) {
            change();
            programs.get(random.nextInt(programs.size())).runFor(1 + random.nextInt(6));
        }
        seeks = false;
        programs.forEach(Program::finish);
    }

    private void change() {
        switch (random.nextInt(12)) {
            case 0 -> {
                log.trimAll();
                log.sent("plain").forEach(sent -> gone.add(sent.position()));
            }
            case 1 -> hideSome(random.nextBoolean() ? "audit" : "plain");
            case 2 -> run(40);
            default -> {
                for (int i = 0; i < 4; i++) {
                    String topic = List.of("audit", "plain", TABLE, TABLE).get(random.nextInt(4));
                    log.send(
                            topic, "key-" + random.nextInt(20), topic.equals(TABLE) && random.nextInt(4) == 0 ? 0 : 10);
                }
            }
        }
        run(2);
    }

    private void hideSome(String topic) {
        long[] floors = random.longs(3, 0, log.sent().size() + 1).toArray();
        hide(topic, floors);
        log.sent(topic).stream()
                .filter(sent ->
                        sent.position() < floors[Routing.ofKey(sent.key().getBytes(UTF_8)) % 3])
                .forEach(sent -> gone.add(sent.position()));
    }

    private final class Program {
        final Kind kind;
        final String[] topics;
        final String group;
        final Map<String, Long> table = new HashMap<>();

        /** What it has been handed, and what had gone when it began or was told. */
        final Set<Long> known = new HashSet<>();

        String bookmark;
        boolean begun;

        Program(Kind kind, String... topics) {
            this.kind = kind;
            this.topics = topics;
            this.group = kind + "-" + topics.length;
        }

        /** Returns whether it found nothing to do. */
        boolean runFor(int messages) {
            List<Reader> readers = start();
            boolean idle = true;
            boolean stale = false;
            for (Reader reader : readers) {
                Got got = take(reader, restless ? 1 : messages);
                got.messages().forEach(this::apply);
                idle &= got.messages().isEmpty() && got.told() == null;
                if (got.told() != null) {
                    stale |= hear(got.told(), reader);
                }
                if (kind == Kind.BOOKMARK) {
                    bookmark = reader.bookmark().toString();
                } else if (restless && got.told() == null && !got.messages().isEmpty()) {
                    leaveUnfinished(reader);
                    await(reader.commitAsync(got.messages().get(0).receipt()));
                } else if (!got.messages().isEmpty() && random.nextBoolean()) {
                    await(reader.commitAsync(
                            got.messages().get(got.messages().size() - 1).receipt()));
                } else {
                    await(reader.commitAsync());
                }
            }
            readers.forEach(reader -> await(reader.closeAsync()));
            if (stale) {
                beginAgain();
            }
            return idle;
        }

        void finish() {
            for (int runs = 0; !runFor(10); runs++) {
                assertThat(runs).as("runs of %s", group).isLessThan(restless ? 1000 : 100);
            }
            assertThat(log.sent(topics))
                    .as("what %s has missed", group)
                    .filteredOn(sent -> !sent.topic().equals(TABLE) && !known.contains(sent.position()))
                    .isEmpty();
            if (List.of(topics).contains(TABLE)) {
                assertThat(table.values())
                        .as("the table of %s", group)
                        .hasSameElementsAs(KeptLog.live(log.sent(TABLE)).stream()
                                .map(Sent::position)
                                .toList());
            }
        }

        /** Takes more, and may seek, but deals with none of that. */
        private void leaveUnfinished(Reader reader) {
            Got more = take(reader, random.nextInt(4));
            if (seeks && more.told() == null && !more.messages().isEmpty() && random.nextBoolean()) {
                reader.seek(more.positions().get(random.nextInt(more.messages().size())));
            }
        }

        private List<Reader> start() {
            if (!begun) {
                begun = true;
                known.addAll(gone);
            }
            List<Reader> readers = switch (kind) {
                case BOOKMARK -> List.of(bookmark == null ? open(reader(topics)) : resume());
                case EXCLUSIVE -> List.of(open(reader(topics).group(group)));
                case SHARED ->
                    restless
                            ? Stream.generate(() ->
                                            open(reader(topics).group(group).sharedByKey()))
                                    .limit(1 + random.nextInt(3))
                                    .toList()
                            : List.of(
                                    open(reader(topics).group(group).sharedByKey()),
                                    open(reader(topics).group(group).sharedByKey()));
            };
            run(readers.size() - 1);
            return readers;
        }

        /** Returns whether the table must be built again. */
        private boolean hear(TrimmedException told, Reader reader) {
            if (told.getMessage().contains("tombstones")) {
                assertThat(log.sent(TABLE))
                        .as("%s: %s", group, told)
                        .anyMatch(sent -> sent.value().isEmpty() && sent.position() >= told.start());
                return true;
            }
            accept(told);
            reader.seek(told.start());
            run(1);
            return false;
        }

        private Reader resume() {
            try {
                return open(reader(topics).from(Bookmark.parse(bookmark)));
            } catch (CompletionException e) {
                TrimmedException told = (TrimmedException) e.getCause();
                accept(told);
                return open(reader(topics).fromKept(told.start()));
            }
        }

        private void accept(TrimmedException told) {
            if (kind != Kind.SHARED) {
                assertThat(log.sent(topics).stream().map(Sent::position))
                        .as("%s: %s", group, told)
                        .anyMatch(position -> gone.contains(position) && !known.contains(position));
            }
            known.addAll(gone);
        }

        private void beginAgain() {
            table.clear();
            bookmark = null;
            begun = kind != Kind.BOOKMARK;
            if (begun) {
                known.addAll(gone);
                await(log.weft.groups().resetToKeptAsync(group, 0));
            }
        }

        private void apply(Message message) {
            known.add(message.position());
            if (message.topic().equals(TABLE)) {
                table.compute(
                        new String(message.key(), UTF_8),
                        (key, old) -> message.value() == null ? null : message.position());
            }
        }
    }
}
