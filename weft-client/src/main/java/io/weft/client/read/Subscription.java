package io.weft.client.read;

import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills a reader's inbox with one range of the log under one filter, on the reader's loop. It begins with a source of its
 * own, which is the archive for what the brokers have trimmed. Once it is at the tail with other readers of its client it joins their {@link SharedTail}, and it leaves that if the
 * application falls behind. Wherever chunks come from, each one in the inbox begins exactly where the last one ended.
 */
public final class Subscription implements ChunkSource.Listener {
    /**
     * It is at the tail if the application gets to where the log ended within so many looks. Reading alone costs more, so
     * under a strict limit the readers of a busy client would keep each other from joining.
     */
    private static final int MOST_LOOKS = 20;

    private static final long LONGEST_REJOIN_NS = 3_000_000_000L;

    private final ReadLoop home;
    private final ReadOptions options;
    private final PlannedSource.Wish wish;
    private final long to;
    private final Inbox inbox;
    private final int round;
    private final @Nullable SharedTail tail;
    private final Backoff rejoin = new Backoff(2 * Times.FAST_TICK_NS, LONGEST_REJOIN_NS);

    /** Parts of the shared tail that wait until its own source has reached them. */
    private final ArrayDeque<ReadChunk> early = new ArrayDeque<>();

    private long nextPosition;

    /** By slot, if it passes over trimmed positions that held nothing for it. */
    private long @Nullable [] floors;

    /** Null for a feed server's, whose reader goes to the archive itself. */
    private @Nullable Floors hidden;

    /** Below this position it reads from the archive. */
    private long archiveEnd;

    /** The trimmed position from which it has last asked the archive, before moving up. */
    private long askedAt = -1;

    private List<GroupMessages.Progress> ahead = List.of();
    private @Nullable AcceptedLosses accepted;

    private @Nullable ArchiveSource archived;
    private @Nullable SiftedSource sifted;
    private @Nullable PlannedSource source;
    private Loop.@Nullable Timer watcher;
    private Runnable forgetClose = () -> {};
    private long movingNs;
    private boolean probing;
    private boolean counted;
    private boolean joined;
    private boolean unsuited;
    private boolean closed;

    /** Begins a new round in the inbox. Any thread may make, open and close a subscription. */
    public Subscription(
            ReadLoop home, ReadOptions options, Filter filter, long readScope, long from, long to, Inbox inbox) {
        this.home = home;
        this.options = options;
        this.wish = new PlannedSource.Wish(
                filter, readScope, options.relays(), options.bufferBytes(), () -> options.bufferBytes() / 2);
        this.nextPosition = from;
        this.to = to;
        this.inbox = inbox;
        this.round = inbox.newRound();
        inbox.fillFrom(home.loop(), home.expansionRoom());
        this.tail = to == Long.MAX_VALUE ? home.sharedTail(options.relays()) : null;
    }

    /** {@code check} is for a position that may lie outside the log. */
    public void open(boolean check) {
        begin(check, nextPosition);
    }

    /** The same for a reader's slots, some of which may begin further on. A trim that takes none of their messages does not end it. */
    public void open(boolean check, AssignedSlots owned, Floors topicFloors, AcceptedLosses losses) {
        hidden = topicFloors;
        ahead = owned.aheadOf(nextPosition);
        accepted = losses;
        // Files know where a key is, so they are used even where the brokers have the log.
        // But an end that has moved once would go on moving with them.
        boolean hasMoved =
                options.endMoves() && nextPosition >= topicFloors.bounds().end();
        archiveEnd = options.key() != null && topicFloors.hasArchive() && !hasMoved
                ? Long.MAX_VALUE
                : topicFloors.archiveEnd();
        floors = owned.copyFloors();
        begin(check, Math.max(nextPosition, owned.highest()));
    }

    private void begin(boolean check, long highest) {
        home.loop().execute(() -> {
            movingNs = home.loop().nowNs();
            watcher = home.loop()
                    .every(
                            Math.max(ChunkSource.TICK_NS, Math.min(Times.SLOW_TICK_NS, options.stallTimeoutNs() / 2)),
                            this::watch);
            forgetClose = home.onClose(this::fail);
            Runnable first = check ? () -> askBounds(bounds -> startWithin(bounds, highest)) : this::start;
            if (accepted == null) {
                first.run();
            } else {
                accepted.whenSettled(first);
            }
        });
    }

    public void close() {
        home.loop().execute(this::stop);
    }

    @Override
    public void onChunk(ReadChunk chunk) {
        boolean pulled = chunk.isPulled();
        deliver(chunk);
        handOver();
        home.lending.decide(pulled, inbox);
        wake();
        if (nextPosition >= to) {
            stop();
        }
    }

    @Override
    public void onFailure(Failure failure) {
        boolean wasArchived = archived != null || (sifted != null && sifted.hasFailedInArchive());
        archived = null;
        sifted = null;
        source = null;
        leaveTail();
        if (failure.code() != Failure.Code.TRIMMED) {
            fail(failure);
            return;
        }
        boolean mayMoveUp =
                askedAt != nextPosition || !failure.message().startsWith(ArchiveMessages.TOMBSTONES_DROPPED);
        askBounds(bounds -> {
            if (nextPosition < bounds.start() && mayMoveUp) {
                passTrimmed(bounds, this::readAlone);
            } else if (wasArchived) {
                end(new ReadFailure.Lost(
                        nextPosition, failure.message(), bounds.clearOf(failure, nextPosition), bounds));
            } else if (nextPosition < archiveEnd) {
                readAlone();
            } else if (!closed) {
                home.loop().schedule(Times.SLOW_TICK_NS, this::readAlone);
            }
        });
    }

    PlannedSource.Wish wish() {
        return wish;
    }

    /** Takes over its next part of the shared tail. It does not wake the application. */
    void onPart(ReadChunk part) {
        if (source == null) {
            deliver(part);
        } else {
            early.add(part);
            handOver();
        }
    }

    void wake() {
        inbox.signal();
    }

    /** Where in the shared tail's bytes the oldest part lies that the application has not begun. */
    long oldestMark() {
        return source == null ? inbox.oldestMark() : ReadChunk.oldestMark(early);
    }

    /** Gives up the shared tail, and all its chunks that the application has not begun. */
    void onLeftBehind() {
        leaveTail();
        if (source == null && !closed) {
            nextPosition = inbox.takeBack(round, nextPosition);
            readAlone();
        } else {
            lookForTailLater();
        }
    }

    private void deliver(ReadChunk chunk) {
        if (chunk.endPosition() <= nextPosition) {
            chunk.release();
        } else {
            chunk.beginAt(nextPosition);
            nextPosition = chunk.endPosition();
            inbox.put(round, chunk);
        }
    }

    private void handOver() {
        if (source != null && !early.isEmpty() && early.element().firstPosition() <= nextPosition) {
            source.close();
            source = null;
            for (ReadChunk part = early.poll(); part != null; part = early.poll()) {
                onPart(part);
            }
            wake();
        }
    }

    private void startWithin(ReadBounds bounds, long highest) {
        if (highest > bounds.end()) {
            end(new ReadFailure.Outside(highest, bounds, false));
        } else if (nextPosition < bounds.start()) {
            passTrimmed(bounds, this::start);
        } else {
            start();
        }
    }

    /** Moves up to the log's start and goes on, unless that passes a message which it wants. */
    private void passTrimmed(ReadBounds bounds, Runnable goOn) {
        long[] bySlot = floors;
        AcceptedLosses losses = accepted;
        Floors known = hidden;
        if (bySlot == null || losses == null || known == null || closed) {
            end(new ReadFailure.Outside(nextPosition, bounds, false));
            return;
        }
        Consumer<ResumePoint.Found> onFound = found -> {
            if (found.position() < bounds.start() || closed) {
                end(new ReadFailure.Outside(nextPosition, bounds, found.lossIsCertain()));
                return;
            }
            Consumer<Boolean> moveUp = mayPassTombstones -> {
                if (mayPassTombstones && askedAt != nextPosition) {
                    askedAt = nextPosition;
                } else if (!closed) {
                    losses.onMovedUp(wish.filter().slots(), this::positionOf, found.position());
                    onChunk(ReadChunk.empty(nextPosition, Math.min(found.position(), to)));
                }
                goOn.run();
            };
            ResumePoint.mayPassTombstones(home, known, nextPosition, passed(losses))
                    .start(moveUp, failure -> askBounds(later -> passTrimmed(later, goOn)));
        };
        ResumePoint.find(
                        home,
                        wish.filter(),
                        options,
                        nextPosition,
                        known.lastMessage().endBefore(to),
                        slot -> Math.max(bySlot[slot], losses.of(slot).start()),
                        passed(losses))
                .start(onFound, failure -> passTrimmed(bounds, goOn));
    }

    private void start() {
        if (closed || nextPosition >= to) {
            stop();
            return;
        }
        counted = true;
        home.lending.count(1);
        if (tail != null) {
            tail.count(1);
        }
        if (accepted != null && options.group().isEmpty()) {
            accepted.excuseAsInBookmark(wish.filter().slots(), this::positionOf);
        }
        readAlone();
    }

    private long positionOf(int slot) {
        return floors == null ? nextPosition : Math.max(floors[slot], nextPosition);
    }

    private PassedFloors passed(AcceptedLosses losses) {
        return losses.common(wish.filter().slots(), this::positionOf);
    }

    private ArchiveMessages.Wanted wanted(Floors topicFloors, AcceptedLosses losses) {
        return new ArchiveMessages.Wanted(
                        wish.filter(),
                        wish.readScope(),
                        topicFloors.topics().isEmpty(),
                        ArchiveMessages.ALL_PARTITIONS,
                        passed(losses).forRequest())
                .withShare(ahead, !options.group().isEmpty())
                .withKey(options.key());
    }

    private Map<String, Long> borders() {
        return accepted == null ? Map.of() : accepted.borders(wish.filter().slots(), nextPosition);
    }

    private void readAlone() {
        long border = borders().values().stream().reduce(0L, Math::max);
        if (!closed && hidden != null && accepted != null && nextPosition < Math.max(archiveEnd, border)) {
            readArchive(hidden, accepted, border);
        } else {
            readLog();
        }
    }

    private void readArchive(Floors topicFloors, AcceptedLosses losses, long border) {
        ArchiveMessages.Wanted wanted =
                wanted(topicFloors, losses).withBorder(new ArchiveMessages.Border(border, false));
        Runnable onEnd = () -> {
            archived = null;
            readPastArchive(topicFloors, losses);
        };
        archived = new ArchiveSource(home, wanted, nextPosition, to, options.bufferBytes(), this, onEnd)
                .onPassed(marks -> losses.onServerMarks(wish.filter().slots(), new PassedFloors(marks)))
                .onCompacted(topicFloors::onCompacted);
    }

    /** It sifts the log up to the nearest border, and then looks again. */
    private void readPastArchive(Floors topicFloors, AcceptedLosses losses) {
        Map<String, Long> borders = borders();
        if (borders.isEmpty() || closed) {
            archiveEnd = 0;
            readLog();
            return;
        }
        long end = Math.min(to, Collections.min(borders.values()));
        SiftedSource.Range range = new SiftedSource.Range(List.copyOf(borders.keySet()), nextPosition, end);
        Runnable onEnd = () -> {
            sifted = null;
            if (nextPosition < end) {
                readLog();
            } else {
                readAlone();
            }
        };
        sifted =
                new SiftedSource(home, wish, wanted(topicFloors, losses), range, topicFloors::onCompacted, this, onEnd);
    }

    private void readLog() {
        if (!closed) {
            if (accepted != null) {
                accepted.onReadingLog(wish.filter().slots(), nextPosition);
            }
            source = new PlannedSource(
                    home, wish, nextPosition, to, () -> tail == null || !tail.hasCompany() || unsuited, this);
            lookForTailLater();
        }
    }

    private void lookForTailLater() {
        PlannedSource own = source;
        if (tail != null && own != null) {
            home.loop().schedule(rejoin.nextNs(), () -> lookForTail(tail, own));
        }
    }

    /** Runs again and again while it reads from that source of its own. */
    private void lookForTail(SharedTail shared, PlannedSource own) {
        if (source != own || closed) {
            return;
        }
        unsuited = !shared.suits(wish.filter());
        if (shared.hasCompany() && own.mayReadAll() && !unsuited) {
            askBounds(bounds -> joinAt(shared, own, bounds.end(), MOST_LOOKS));
        } else {
            home.loop().schedule(Times.SLOW_TICK_NS, () -> lookForTail(shared, own));
        }
    }

    private void joinAt(SharedTail shared, PlannedSource own, long end, int looksLeft) {
        if (source != own || closed) {
            return;
        }
        if (inbox.firstPosition(nextPosition) >= end) {
            joined = true;
            shared.join(home, this, end);
        } else if (looksLeft > 0) {
            home.loop().schedule(Times.FAST_TICK_NS, () -> joinAt(shared, own, end, looksLeft - 1));
        } else {
            lookForTail(shared, own);
        }
    }

    private void leaveTail() {
        if (joined && tail != null) {
            tail.leave(home, this);
        }
        joined = false;
        early.forEach(ReadChunk::release);
        early.clear();
    }

    private void watch() {
        long nowNs = home.loop().nowNs();
        ChunkSource own = archived != null ? archived : sifted != null ? sifted : source;
        boolean moving = own != null
                ? own.stalledTicks() <= PlannedSource.STALLED_TICKS
                : joined && tail != null && tail.isMoving();
        if (moving) {
            movingNs = nowNs;
        } else if (options.stallTimeoutNs() != Long.MAX_VALUE && !probing) {
            probe();
        }
        if (nowNs - movingNs > options.stallTimeoutNs()) {
            String trouble = archived != null ? archived.trouble() : sifted != null ? sifted.trouble() : "";
            fail(new Failure(
                    Failure.Code.UNREACHABLE,
                    "could not read position " + nextPosition + " for " + (nowNs - movingNs) / 1_000_000_000 + " s: "
                            + (trouble.isEmpty() ? "check the cluster with `weft status`" : trouble)));
        }
    }

    /** A feed server that has nothing new looks like one that cannot read, for a while. The end of the log tells which. */
    private void probe() {
        probing = true;
        askBounds(bounds -> {
            probing = false;
            if (nextPosition == bounds.end()) {
                movingNs = home.loop().nowNs();
            }
        });
    }

    /** Asks until it is answered, the cluster refuses, or the subscription ends. */
    private void askBounds(Consumer<ReadBounds> then) {
        Consumer<ReadBounds> take = found -> {
            archiveEnd = found.archiveEnd();
            if (hidden != null) {
                hidden.hear(found);
            }
            then.accept(hidden != null ? found : new ReadBounds(archiveEnd, archiveEnd, found.end(), List.of(), false));
        };
        ReadBounds.find(home, hidden == null ? List.of() : hidden.topics()).start(take, failure -> {
            if (!failure.isPassing()) {
                fail(failure);
            } else if (!closed) {
                askBounds(then);
            }
        });
    }

    private void fail(Failure cause) {
        end(new ReadFailure.Failed(cause));
    }

    private void end(ReadFailure why) {
        stop();
        inbox.fail(round, why);
    }

    private void stop() {
        closed = true;
        forgetClose.run();
        leaveTail();
        if (counted && tail != null) {
            tail.count(-1);
        }
        home.lending.count(counted ? -1 : 0);
        counted = false;
        if (archived != null) {
            archived.close();
        }
        if (sifted != null) {
            sifted.close();
        }
        if (watcher != null) {
            watcher.cancel();
        }
        if (source != null) {
            source.close();
        }
    }
}
