package io.weft.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.read.Floors;
import io.weft.client.read.ReadLoop;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.AskNeverRead;
import io.weft.protocol.group.GroupMessages.Attempt;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.group.PendingReset;
import io.weft.protocol.group.SlotMarks;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Guarded;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a group begins that asks for whatever is kept, and what it passes over. Both depend on its topics, which only its next
 * member knows. So a reset leaves a {@link PendingReset}, which a member with other topics completes before it joins.
 */
record GroupStarts(Weft weft, ReadLoop home, Log log, Groups groups) {
    /** A group that is being reset, with the floors of its own topics and of those that it may name next. */
    private record Target(String group, Floors own, Floors others, long seenTo, boolean acceptsStale) {
        PassedFloors gone(Floors of) {
            return acceptsStale ? of.gone() : of.gone().withoutStale();
        }
    }

    /**
     * Goes to a time if there is one, or else to a position. Returns where the group's present topics resume.
     *
     * @param forgets whether only the new position says what the group has seen
     */
    CompletableFuture<Long> reset(String group, long position, @Nullable Instant time, boolean forgets) {
        return groups.stateOf(group).thenCompose(state -> {
            long seenTo = forgets ? 0 : state.map(GroupStarts::seenTo).orElse(0L);
            return look(Groups.topicsToReset(group, state))
                    .thenCompose(own -> lookBeyond(own.topics())
                            .thenCompose(
                                    others -> reset(new Target(group, own, others, seenTo, !forgets), position, time)));
        });
    }

    /** Readies a group for a member's join. A new one first notes what it passes over, for all its readers and its lag. */
    CompletableFuture<Void> begin(String group, Floors floors, Bookmark ifNew) {
        return groups.stateOf(group).thenCompose(state -> {
            List<Offset> marks = ifNew.passed().forGroup();
            if (state.isEmpty() && !marks.isEmpty() && !floors.topics().isEmpty()) {
                return groups.change(revision -> new ResetGroup(group, ifNew.position(), revision, marks, true));
            }
            return pendingFor(state, floors).isPresent()
                    ? complete(group, floors).thenCompose(tried -> begin(group, floors, ifNew))
                    : completedFuture(null);
        });
    }

    /** The group may have been handed messages of the topics that were created below this position. */
    private static long seenTo(GroupState state) {
        SlotMarks marks = SlotMarks.in(state.offsets());
        return state.generation() == 0
                ? 0
                : Slots.ALL.stream()
                        .mapToLong(slot -> marks.of(slot).unseenFrom(state.positions()[slot]))
                        .reduce(0, Math::max);
    }

    private CompletableFuture<Long> reset(Target target, long position, @Nullable Instant time) {
        return find(position, time, target.own)
                .thenCompose(from -> find(position, time, target.others)
                        .thenCombine(
                                log.boundsAsync(),
                                (theirs, whole) -> new PendingReset(theirs, time, whole.start(), whole.end()))
                        .thenCompose(pending -> store(target, from, pending)));
    }

    private CompletableFuture<Long> store(Target target, long from, PendingReset pending) {
        Floors own = target.own;
        long start = own.bounds().start();
        long position = new Bounds(start, pending.end()).check(Math.max(from, start));
        return beginsAnew(pending, from, start, own).thenCompose(anew -> {
            PassedFloors gone = anew && target.seenTo == 0
                    ? target.gone(own).newAt(position)
                    : target.gone(own).withHandedTo(target.seenTo);
            List<Offset> marks = pending.marks(
                    own.topics(),
                    gone.forGroup(),
                    target.others.topics(),
                    target.gone(target.others).marks());
            return groups.change(revision -> new ResetGroup(target.group, position, revision, marks, false))
                    .thenApply(done -> position);
        });
    }

    private CompletableFuture<Boolean> beginsAnew(PendingReset pending, long from, long start, Floors of) {
        boolean surely = pending.beginsAnew(from, start);
        return surely || pending.time() == null ? completedFuture(surely) : log.keepNothingBelow(from, of.topics());
    }

    /** It names a revision from before it read the group, so it overwrites no other member's work, and no later reset. */
    private CompletableFuture<?> complete(String group, Floors floors) {
        return groups.ask(new ResetGroup(group, 0, Guarded.NO_REVISION))
                .thenCompose(asked -> groups.stateOf(group)
                        .thenCompose(state -> pendingFor(state, floors)
                                .map(pending -> neverRead(group, floors)
                                        .thenCompose(unread -> complete(
                                                group, floors, pending, state.orElseThrow(), unread, asked.revision())))
                                .orElseGet(() -> completedFuture(asked))))
                .thenApply(Attempt::made)
                .exceptionallyCompose(thrown -> groups.stateOf(group)
                        .thenCompose(state ->
                                pendingFor(state, floors).isPresent() ? failedFuture(thrown) : completedFuture(false)));
    }

    /** Of the topics that have dropped tombstones. Without an answer, any may have been read. */
    private CompletableFuture<List<String>> neverRead(String group, Floors floors) {
        PassedFloors gone = floors.gone();
        List<String> topics = floors.topics().stream()
                .filter(topic -> gone.tombstones(topic, 0) > 0)
                .toList();
        return topics.isEmpty()
                ? completedFuture(topics)
                : groups.ask(new AskNeverRead(group, topics))
                        .handle((answer, thrown) -> thrown == null ? answer.topics() : List.of());
    }

    private CompletableFuture<Attempt> complete(
            String group,
            Floors floors,
            PendingReset pending,
            GroupState state,
            List<String> neverRead,
            long revision) {
        PassedFloors gone = new PassedFloors(
                pending.marksFor(floors.topics(), state.offsets(), floors.gone().marks(), neverRead));
        long start = Math.min(pending.logStart(), floors.lowestUnder(gone));
        // Any earlier member may have named these topics, whichever the last one did.
        long seenTo = new PassedFloors(state.offsets()).handedTo();
        return find(pending.from(), pending.time(), floors).thenCompose(found -> {
            // What has gone since the reset may have moved the time's position up.
            long from =
                    pending.time() == null ? found : Math.min(found, Math.min(pending.from(), state.positions()[0]));
            long position = Math.min(pending.end(), Math.max(from, start));
            return beginsAnew(pending, pending.beginsAnew(from, start) ? from : found, start, floors)
                    .thenApply(anew -> anew && seenTo == 0 ? gone.newAt(position) : gone.withHandedTo(seenTo))
                    .thenCompose(passed -> groups.ask(new ResetGroup(
                            group, position, revision, passed.above(position).forGroup(), false)));
        });
    }

    private static Optional<PendingReset> pendingFor(Optional<GroupState> state, Floors floors) {
        return state.filter(known -> !known.topics().equals(floors.topics())).flatMap(PendingReset::in);
    }

    private CompletableFuture<Long> find(long position, @Nullable Instant time, Floors of) {
        return time == null ? completedFuture(position) : log.positionFor(time, of.topics());
    }

    /** The topics that the group may name next. A reset takes no right to read those. */
    private CompletableFuture<Floors> lookBeyond(List<String> own) {
        return weft.topicsAsync()
                .thenCompose(all -> look(all.stream()
                        .filter(topic -> !own.contains(topic))
                        .limit(PendingReset.MOST_OTHER_MARKS)
                        .toList()))
                .exceptionallyCompose(thrown ->
                        thrown.getCause() instanceof WeftException refusal && refusal.code() == Failure.Code.DENIED
                                ? look(List.of())
                                : failedFuture(thrown));
    }

    private CompletableFuture<Floors> look(List<String> topics) {
        Floors floors = new Floors(home, topics);
        return Weft.start(home.loop(), floors.findBounds()).thenApply(found -> {
            floors.beginWithin(found);
            return floors;
        });
    }
}
