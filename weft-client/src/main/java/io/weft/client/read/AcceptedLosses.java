package io.weft.client.read;

import io.weft.client.context.Call;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.group.SlotMarks;
import io.weft.protocol.topic.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * For each of a reader's slots, the losses that it {@linkplain PassedFloors passes over}. They go with the slot's position: whatever
 * sets that, be it the open, a seek or the group, also sets these, and for the same slots.
 *
 * <p>Some take a question to the cluster. Until all are answered, the reader fetches and delivers nothing. Answers come on the
 * reader's loop, and any thread may call it.
 */
public final class AcceptedLosses {
    private static final long ANSWERED = 0;

    private final ReadLoop home;
    private final Floors floors;
    private final Inbox inbox;
    private final SlotMarks marks;

    /** For each slot, the number of the question whose answer it awaits. */
    private final long[] awaited = new long[Slots.COUNT];

    /** The answers that commits wait for, by their question's number. */
    private final Map<Long, CompletableFuture<SlotMarks>> forCommits = new HashMap<>();

    /** The marks and positions that the group had when it gave the reader each slot. */
    private final SlotMarks asGiven = new SlotMarks(PassedFloors.NONE);

    private final long[] givenAt = new long[Slots.COUNT];

    /** The slots that any seek has moved since then. */
    private Slots moved = Slots.NONE;

    private long questions;
    private volatile boolean settled = true;
    private Runnable onSettled = () -> {};

    /** {@code hasNew} is whether some of the slots have read nothing, so that the group's marks need not hold for them yet. */
    public record ToCommit(Slots slots, PassedFloors passed, boolean hasNew) {
        CommitPassing with(CommitSlots commit) {
            return new CommitPassing(commit, slots, passed.forGroup(), 0);
        }
    }

    public AcceptedLosses(ReadLoop home, Floors floors, Inbox inbox, PassedFloors first) {
        this.home = home;
        this.floors = floors;
        this.inbox = inbox;
        this.marks = new SlotMarks(first);
    }

    public synchronized PassedFloors of(int slot) {
        return marks.of(slot);
    }

    /** What holds for all of some slots, at their positions. */
    public synchronized PassedFloors common(Slots slots, IntToLongFunction positions) {
        return marks.common(slots, positions);
    }

    /**
     * The same for a bookmark. Its program may act on later messages, and die before it stores another. So it never counts as
     * having seen nothing of a topic, and of a topic that is new to the reader it excuses only the tombstones that are gone by now.
     */
    public synchronized PassedFloors forBookmark(Slots slots, IntToLongFunction positions, long position) {
        PassedFloors passed = common(slots, positions);
        if (floors.topics().isEmpty()) {
            return passed;
        }
        return (passed.isNew(position) ? excused(passed) : excusedOfUnseen(passed, furthest(slots, positions)))
                .withHandedTo(Long.MAX_VALUE);
    }

    /** A reader without a group must keep to the borders of any bookmark that it has given. */
    synchronized void excuseAsInBookmark(Slots slots, IntToLongFunction positions) {
        Slots fresh = Slots.where(slot -> slots.has(slot) && of(slot).isNew(positions.applyAsLong(slot)));
        long furthest = furthest(slots, positions);
        marks.update(fresh, this::excused);
        marks.update(slots.without(fresh), own -> excusedOfUnseen(own, furthest));
    }

    private static long furthest(Slots slots, IntToLongFunction positions) {
        return slots.stream().mapToLong(positions).max().orElse(0);
    }

    private PassedFloors excused(PassedFloors passed) {
        return passed.and(PassedFloors.NONE.withTombstonesOf(floors.gone()));
    }

    /** Only for the topics of which it has seen nothing. */
    private PassedFloors excusedOfUnseen(PassedFloors passed, long furthest) {
        PassedFloors gone = PassedFloors.NONE.withTombstonesOf(floors.gone());
        Set<String> unseen = floors.topics().stream()
                .filter(topic -> floors.created(topic) != Long.MAX_VALUE
                        && floors.created(topic) >= passed.unseenFrom(furthest)
                        && gone.tombstones(topic, furthest) > 0)
                .collect(Collectors.toSet());
        if (unseen.isEmpty() || passed.needsAllTombstones()) {
            return passed;
        }
        // Marks that have lapsed must not come to hold again.
        PassedFloors more = gone.withTombstonesOnlyOf(unseen);
        return passed.hasReadOnlyFiles(furthest) ? passed.and(more) : passed.withTombstonesOf(more);
    }

    /** By topic, the highest {@linkplain PassedFloors#border border} of some slots, if it lies above a position. */
    synchronized Map<String, Long> borders(Slots slots, long position) {
        Map<String, Long> borders = new TreeMap<>();
        for (PassedFloors own : slots.stream().mapToObj(marks::of).distinct().toList()) {
            for (String name : floors.topics()) {
                Topic topic = floors.topic(name);
                boolean mayHaveFiles = topic == null || topic.settings().outlivesLog();
                long border = own.border(name, topic == null || topic.settings().compact(), position);
                if (mayHaveFiles && border > position) {
                    borders.merge(name, border, Math::max);
                }
            }
        }
        return borders;
    }

    /**
     * What goes with some positions, once the seeks so far have their answers. It is empty if the group can have no marks, and fails if
     * the cluster does not answer. If it has to wait, it completes on the loop.
     */
    public synchronized CompletableFuture<Optional<ToCommit>> toCommit(List<Progress> progress) {
        if (floors.topics().isEmpty() || (floors.end() == 0 && !floors.hasArchive())) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        long[] positions = new long[Slots.COUNT];
        Progress.copy(progress, positions);
        Slots all = Progress.slotsOf(progress);
        Slots slots = Slots.where(slot -> all.has(slot) && (awaited[slot] == ANSWERED || moved.has(slot)));
        SlotMarks then = new SlotMarks(PassedFloors.NONE);
        then.copy(slots, marks);
        CompletableFuture<?>[] answers = slots.stream()
                .mapToLong(slot -> awaited[slot])
                .filter(number -> number != ANSWERED)
                .distinct()
                .mapToObj(number -> copyAnswer(number, then))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(answers)
                .thenApply(answered -> Optional.of(new ToCommit(
                        slots,
                        then.common(slots, slot -> positions[slot]),
                        slots.stream().anyMatch(slot -> then.of(slot).isNew(positions[slot])))));
    }

    /** See {@link PassedFloors#unseenFrom}. It holds both for what the group had stored of some slots, and for a commit of them. */
    synchronized long unseenFrom(Slots slots, IntToLongFunction done) {
        return slots.stream()
                .mapToLong(slot -> Math.min(
                        asGiven.of(slot).unseenFrom(givenAt[slot]), of(slot).unseenFrom(done.applyAsLong(slot))))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** What the group must store before some slots hand over a message of a topic that was created at a position. */
    synchronized FirstDeliveries.Note noteFor(Slots slots, IntToLongFunction done, long created) {
        Slots unread = Slots.where(slot -> slots.has(slot) && asGiven.of(slot).isNew(givenAt[slot]));
        long highest = LongStream.concat(
                        unread.stream().mapToLong(slot -> givenAt[slot]),
                        slots.stream()
                                .filter(slot -> of(slot).isNew(done.applyAsLong(slot)))
                                .mapToLong(done))
                .reduce(created, Math::max);
        return new FirstDeliveries.Note(
                highest + 1, slots, moved, PassedFloors.NONE.withTombstonesOf(common(slots, done)));
    }

    synchronized void onNoted(Slots slots, long handedTo) {
        marks.update(slots, own -> own.withHandedTo(handedTo));
        asGiven.update(slots, own -> own.withHandedTo(handedTo));
    }

    /** For a seek that asks for every message. */
    public synchronized void acceptNothing(Slots slots) {
        moved = moved.with(slots);
        marks.update(slots, any -> PassedFloors.NONE);
        await(slots, ANSWERED);
    }

    /** For a seek that asks for whatever is kept. One to below the start begins anew. */
    public void acceptGone(Slots slots, long position) {
        askForSeek(
                slots,
                (onFound, onFailure) -> floors.findBounds()
                        .start(
                                bounds -> {
                                    PassedFloors gone = floors.gone(bounds).withStart(bounds.start());
                                    onFound.accept(new SlotMarks(
                                            position < bounds.start() ? gone.newAt(bounds.start()) : gone));
                                },
                                onFailure));
    }

    /** For a seek to where an exception has said that reading goes on. It goes by what is known, since an answer could cover later losses. */
    public synchronized void acceptTold(Slots slots, IntToLongFunction reached, @Nullable ReadFailure failure) {
        ReadBounds told = failure == null ? null : failure.bounds();
        // It may go on from its topics' start, but keeps what it has seen.
        long seenTo = slots.stream()
                .mapToLong(slot -> of(slot).unseenFrom(reached.applyAsLong(slot)))
                .reduce(0, Math::max);
        moved = moved.with(slots);
        marks.update(slots, own -> (told == null ? own.and(floors.hidden()) : floors.gone(told)).withHandedTo(seenTo));
        await(slots, ANSWERED);
        floors.refresh(inbox);
    }

    /** For slots that begin where their group stands. */
    public synchronized void acceptAsGroup(Slots slots, String group, long[] positions) {
        acceptNothing(slots);
        moved = moved.without(slots);
        slots.stream().forEach(slot -> givenAt[slot] = positions[slot]);
        // They count as new until the group has answered, which a seek does not wait for.
        PassedFloors unknown = PassedFloors.NONE.newAt(LongStream.of(positions).reduce(0, Math::max));
        asGiven.update(slots, any -> unknown);
        if (!floors.topics().isEmpty()) {
            ask(
                    slots,
                    (onFound, onFailure) -> home.askFront(
                            new DescribeGroup(group),
                            state -> onFound.accept(SlotMarks.in(state.offsets())),
                            onFailure));
        }
    }

    public synchronized void close() {
        await(Slots.ALL, ANSWERED);
    }

    /** The archive's server knows which files it has given the slots, and so which tombstones they need. */
    synchronized void onServerMarks(Slots slots, PassedFloors given) {
        marks.update(slots, own -> own.withTombstonesOf(given));
    }

    /** The log has values whose tombstones the files have dropped. */
    synchronized void onReadingLog(Slots slots, long from) {
        marks.update(slots, own -> own.leavingFilesAt(from));
    }

    /** Slots that move up over trimmed positions have read no more than before. */
    synchronized void onMovedUp(Slots slots, IntToLongFunction from, long to) {
        marks.update(
                Slots.where(slot -> slots.has(slot) && of(slot).isNew(from.applyAsLong(slot))), own -> own.newAt(to));
    }

    /** On the loop. A task replaces an earlier one that still waits. */
    void whenSettled(Runnable task) {
        onSettled = task;
        runIfSettled();
    }

    private CompletableFuture<Void> copyAnswer(long number, SlotMarks into) {
        Slots slots = awaiting(number);
        return forCommits
                .computeIfAbsent(number, any -> new CompletableFuture<>())
                .thenAccept(answer -> into.copy(slots, answer));
    }

    private synchronized Optional<CompletableFuture<SlotMarks>> takeCommits(long number) {
        return Optional.ofNullable(forCommits.remove(number));
    }

    private synchronized boolean isWanted(long number) {
        return forCommits.containsKey(number) || !awaiting(number).isEmpty();
    }

    /** What is known to be hidden counts at once, since a bookmark cannot wait. */
    private synchronized void askForSeek(Slots slots, Call<SlotMarks> question) {
        moved = moved.with(slots);
        marks.update(slots, floors.hidden()::and);
        ask(slots, question);
    }

    private synchronized void ask(Slots slots, Call<SlotMarks> question) {
        long number = ++questions;
        await(slots, number);
        home.loop().execute(() -> ask(number, question));
    }

    private void ask(long number, Call<SlotMarks> question) {
        if (!isWanted(number)) {
            return;
        }
        Consumer<SlotMarks> onAnswer = passed -> {
            take(number, passed);
            takeCommits(number).ifPresent(commits -> commits.complete(passed));
            runIfSettled();
            inbox.signal();
        };
        question.start(onAnswer, failure -> {
            if (failure.isPassing()) {
                takeCommits(number).ifPresent(commits -> commits.cancel(false));
                ask(number, question);
            } else {
                // The read itself meets the same refusal.
                onAnswer.accept(new SlotMarks(PassedFloors.NONE));
            }
        });
    }

    private synchronized void take(long number, SlotMarks passed) {
        Slots slots = awaiting(number);
        marks.copy(slots, passed);
        asGiven.copy(slots.without(moved), passed);
        await(slots, ANSWERED);
    }

    private synchronized Slots awaiting(long number) {
        return Slots.where(slot -> awaited[slot] == number);
    }

    private void await(Slots slots, long number) {
        slots.stream().forEach(slot -> awaited[slot] = number);
        settled = awaiting(ANSWERED).equals(Slots.ALL);
    }

    private void runIfSettled() {
        if (settled) {
            Runnable task = onSettled;
            onSettled = () -> {};
            task.run();
        }
    }
}
