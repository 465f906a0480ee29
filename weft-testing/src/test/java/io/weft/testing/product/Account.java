package io.weft.testing.product;

import io.weft.testing.product.Removal.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What one reader or group has got and been told, through all its restarts, and the rule for that. It gets each of its messages, unless
 * that was removed before it began, it was told, or compaction may drop it. It is told only of a real loss, and once of each.
 */
final class Account {
    final KeyStates states;

    private final Stage stage;
    private final Ledger ledger;
    private final String name;
    private final Path path;
    private final Predicate<Sent> wants;
    private final long createdNs;
    /** When it first got each position. */
    private final NavigableMap<Long, Long> gotNs = new TreeMap<>();

    private final List<Notice> notices = new ArrayList<>();

    /** How often it has got each position. */
    private final Map<Long, Integer> times = new HashMap<>();

    private final Set<Long> mayBeSkipped = new HashSet<>();

    /** When each skip was known to be made. */
    private final Map<Long, Long> skippedNs = new HashMap<>();

    private Predicate<Sent> alarms;
    private int storedNotices;
    private long begunNs = Long.MAX_VALUE;

    /** What a notice needs to be true. */
    enum Claim {
        /** A removal that no earlier notice stood for. */
        NEW_LOSS,
        /** Any removal, of which it may be told again. */
        LOSS,
        TOMBSTONES,
        /** The manual says that the cluster cannot know. */
        NOTHING
    }

    private record Notice(long atNs, long position, Claim claim, String text) {}

    Account(Stage stage, String name, Path path, Predicate<Sent> wants) {
        this.stage = stage;
        this.ledger = stage.ledger;
        this.name = name;
        this.path = path;
        this.wants = wants;
        this.alarms = wants;
        this.createdNs = stage.servedAsOfNs();
        this.states = new KeyStates(stage, createdNs);
    }

    /** Lets it be told of the loss of more messages than it wants. */
    void mayBeToldOf(Predicate<Sent> others) {
        alarms = others;
    }

    /** From the first call on, it must be told of what it loses. */
    void onBegun() {
        begunNs = Math.min(begunNs, stage.world.nowNs());
    }

    void onMessage(long position, Predicate<Sent> isSame) {
        gotNs.putIfAbsent(position, stage.world.nowNs());
        ledger.checkLater(() -> {
            Sent sent = ledger.messages.get(position);
            if (sent == null || !wants.test(sent) || !isSame.test(sent)) {
                throw violation("got something wrong at %d, where the log has %s", position, sent);
            }
            if (ledger.removalsOf(sent, path).stream()
                    .anyMatch(removal -> removal.effect().isCertain() && removal.atNs() < createdNs)) {
                throw violation("got %s after %s", sent, ledger.removalsOf(sent, path));
            }
        });
    }

    /** Its group's count may be too high by the handouts that no poll returned, but never too low. */
    void onCounted(long position, int earlier) {
        int got = times.merge(position, 1, Integer::sum) - 1;
        if (earlier < got) {
            throw violation("is told of %d earlier deliveries of %d, after %d", earlier, position, got);
        }
    }

    /** The first message that it wants and has not got, of those that no later one makes up for. */
    Optional<Sent> nextToSkip() {
        return ledger.messages.tailMap(gotNs.isEmpty() ? 0 : gotNs.lastKey() + 1).values().stream()
                .filter(wants.and(sent -> !TopicOperator.COMPACTED.contains(sent.topic())))
                .findFirst();
    }

    void checkOldest(long position, long committed) {
        Sent sent = ledger.messages.get(position);
        if (position < committed || (sent != null && !wants.test(sent))) {
            throw violation(
                    "stands at %d, and is shown to wait at %d, where the log has %s", committed, position, sent);
        }
    }

    void mayMiss(long position) {
        mayBeSkipped.add(position);
    }

    void onSkipped(long position) {
        skippedNs.put(position, stage.world.nowNs());
    }

    /** A member that has joined since a skip knows of it. */
    void checkNotSkipped(long position, long openingNs) {
        if (skippedNs.getOrDefault(position, Long.MAX_VALUE) < openingNs) {
            throw violation("got %d, which its group skips", position);
        }
    }

    void onTold(long position, Claim claim, String text) {
        stage.note("%s is told at %d: %s", name, position, text);
        notices.add(new Notice(stage.world.nowNs(), position, claim, text));
        states.onTold(position);
    }

    void onStored() {
        storedNotices = notices.size();
    }

    /** It may be told again of what it had not stored. */
    void onResumed() {
        notices.subList(storedNotices, notices.size())
                .replaceAll(notice -> notice.claim == Claim.NEW_LOSS
                        ? new Notice(notice.atNs, notice.position, Claim.LOSS, notice.text)
                        : notice);
    }

    /** Call it when the reader has reached the end, and the ledger is settled. */
    void check() {
        if (path == Path.NAMED_TOPICS) {
            states.findStale(mayBeSkipped).ifPresent(stale -> {
                throw violation("%s", stale);
            });
        }
        List<Sent> wanted = ledger.messages.values().stream().filter(wants).toList();
        wanted.stream()
                .filter(sent -> !gotNs.containsKey(sent.position()) && !mayBeSkipped.contains(sent.position()))
                .forEach(this::checkMissed);
        Set<Removal> told = new HashSet<>();
        for (Notice notice : notices) {
            if (!isTrue(
                    notice,
                    ledger.messages.tailMap(notice.position).values().stream().filter(alarms),
                    told)) {
                throw violation(
                        "had lost nothing%s at %d when it was told at %d ms: %s",
                        notice.claim == Claim.NEW_LOSS ? " new" : "",
                        notice.position,
                        notice.atNs / 1_000_000,
                        notice.text);
            }
        }
    }

    private void checkMissed(Sent sent) {
        long acceptedNs = notices.stream()
                .filter(notice -> notice.position <= sent.position())
                .mapToLong(Notice::atNs)
                .reduce(begunNs, Math::max);
        if (ledger.mayBeGone(sent, path, acceptedNs) || ledger.isGivenUp(sent, path)) {
            return;
        }
        if (path == Path.WHOLE_LOG || !Compaction.mayDrop(stage, sent, path, stage.world.nowNs())) {
            throw violation("has missed %s untold. Its removals: %s", sent, ledger.removalsOf(sent, path));
        }
        boolean wasTold = acceptedNs > Math.max(begunNs, sent.sentNs());
        if (sent.isTombstone() && path == Path.NAMED_TOPICS && !wasTold) {
            ledger.ofKey(sent.topic(), sent.key()).stream()
                    .filter(any -> gotNs.containsKey(any.position()) || any.position() > sent.position())
                    .reduce((earlier, later) -> later)
                    .filter(last -> last.position() < sent.position() && !last.isTombstone())
                    .ifPresent(last -> {
                        throw violation(
                                "got %s at %d ms, and has missed %s untold",
                                last, gotNs.get(last.position()) / 1_000_000, sent);
                    });
        }
    }

    private boolean isTrue(Notice notice, Stream<Sent> ahead, Set<Removal> told) {
        return switch (notice.claim) {
            case NOTHING -> true;
            case TOMBSTONES ->
                ahead.anyMatch(sent -> sent.isTombstone() && Compaction.mayDrop(stage, sent, path, notice.atNs));
            case LOSS -> losses(ahead, notice).findAny().isPresent();
            case NEW_LOSS -> losses(ahead, notice).anyMatch(told::add);
        };
    }

    private Stream<Removal> losses(Stream<Sent> ahead, Notice notice) {
        return ahead.flatMap(sent -> ledger.removalsOf(sent, path).stream())
                .filter(removal -> removal.atNs() >= createdNs && removal.atNs() <= notice.atNs);
    }

    AssertionError violation(String format, Object... arguments) {
        return new AssertionError(
                "%s, from %d ms, %s".formatted(name, createdNs / 1_000_000, format.formatted(arguments)));
    }

    @Override
    public String toString() {
        return name;
    }
}
