package io.weft.client;

import io.weft.client.read.Floors;
import io.weft.client.read.MemberOptions;
import io.weft.client.read.ReadBounds;
import io.weft.client.read.ReadLoop;
import io.weft.client.read.ReadOptions;
import io.weft.client.read.RelayUse;
import io.weft.client.read.ResumePoint;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Partitions;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.group.PresenceMessages;
import io.weft.protocol.net.Principal;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link Reader}. One builder can open any number of them. */
public final class ReaderBuilder {
    private static final Duration LEAST_SESSION_TIMEOUT = Duration.ofMillis(500);
    private static final Duration LONGEST_SESSION_TIMEOUT = Duration.ofHours(1);

    private final Weft weft;
    private List<String> topics = List.of();
    private Slots slots = Slots.ALL;
    private List<Partitions> partitions = List.of();
    private String group = "";
    private byte @Nullable [] key;
    private boolean shared;
    private boolean endMoves;
    private long readScope;
    private boolean filesFirst;
    private @Nullable GroupListener listener;
    private int sessionTimeoutMs = 5_000;
    private long pollTimeoutNs = Duration.ofMinutes(5).toNanos();
    private String memberName;
    private String host = "";
    private boolean counts;
    private LongSupplier clientIdleNs = () -> 0;
    private RelayUse relays = RelayUse.IF_SHARED;
    private int bufferBytes = 64 << 20;
    private long stallTimeoutNs = Long.MAX_VALUE;
    private Start from = at(Bounds::start);

    /** Whether it asks for whatever is kept from there on, and not for a position. */
    private boolean fromKept = true;

    private boolean acceptsStale;

    /** Otherwise, what it passes over. */
    private PassedFloors passed = PassedFloors.NONE;

    private ToLongFunction<Bounds> until = bounds -> Long.MAX_VALUE;

    ReaderBuilder(Weft weft) {
        this.weft = weft;
        this.memberName = weft.processName;
    }

    ReaderBuilder filter(Filter filter) {
        this.topics = filter.topics();
        this.slots = filter.slots();
        this.partitions = filter.partitions();
        return this;
    }

    /** For a scan, which accepts no loss: reads its topics' files in the archive as far as they reach, also where the brokers have the log. */
    ReaderBuilder filesFirst(boolean first) {
        this.filesFirst = first;
        return this;
    }

    /** Reads only these topics, still in the one order. By default it reads every topic that it has the right to. */
    public ReaderBuilder topics(String... names) {
        return topics(List.of(names));
    }

    public ReaderBuilder topics(Collection<String> names) {
        this.topics = Filter.checkTopics(List.copyOf(names));
        return this;
    }

    /** Reads only the messages with this key. Where the archive has the topics, they are found without a scan. */
    public ReaderBuilder key(byte[] only) {
        check(only.length <= Filter.MAX_MESSAGE_BYTES, "a key to read by may have 512 KiB at most");
        this.key = only.clone();
        return this;
    }

    /** Reads one of up to 256 shares of the keys, counted from 0, with no group to divide them. */
    public ReaderBuilder keyShare(int share, int shares) {
        check(share >= 0 && share < shares && shares <= Slots.COUNT, "keyShare needs 0 <= share < shares <= 256");
        this.slots = Slots.where(slot -> slot % shares == share);
        return this;
    }

    /** Joins a group, and starts where it left off. One member is active at a time, and the others stand by. */
    public ReaderBuilder group(String name) {
        this.group = Groups.checkName(name);
        return this;
    }

    /** Has the group's members divide the keys among them. Each sees its keys in the one order. */
    public ReaderBuilder sharedByKey() {
        this.shared = true;
        return this;
    }

    /** Tells a listener when the group gives the reader keys, or takes them away. */
    public ReaderBuilder listener(GroupListener groupListener) {
        this.listener = Objects.requireNonNull(groupListener);
        return this;
    }

    /** How long the group waits for a silent member, or for one that does not poll in a rebalance. 5 s by default. */
    public ReaderBuilder sessionTimeout(Duration timeout) {
        check(
                timeout.compareTo(LEAST_SESSION_TIMEOUT) >= 0 && timeout.compareTo(LONGEST_SESSION_TIMEOUT) <= 0,
                "sessionTimeout must be from 500 ms to 1 h");
        this.sessionTimeoutMs = (int) timeout.toMillis();
        return this;
    }

    /**
     * How long it may go without a poll before its group drops it, if another member could take its keys. 5 minutes by default.
     * Each message that a handler is shown counts as a poll, and so does a commit of further work. It rejoins at its next poll.
     */
    public ReaderBuilder pollTimeout(Duration timeout) {
        check(timeout.compareTo(Duration.ofSeconds(1)) >= 0, "pollTimeout must be at least 1 s");
        this.pollTimeoutNs = TimeUnit.NANOSECONDS.convert(timeout);
        return this;
    }

    /**
     * Has its group count each message before a poll returns it, so that {@link Message#earlierDeliveries} can tell of a poison
     * message. One that has been handed out twice comes in a poll of its own. It is off by default, since each poll then waits for the
     * group as a commit does: turn it on where a message can fail the work again and again. journal/stuck-groups.md has the figures.
     */
    public ReaderBuilder countDeliveries() {
        this.counts = true;
        return this;
    }

    /** What its group's description calls it, by default {@code pid-} and the id of the process. Members may have the same name. */
    public ReaderBuilder memberName(String name) {
        check(
                !name.isEmpty() && PresenceMessages.isValidLabel(name),
                "a member's name has 1 to " + PresenceMessages.MAX_LABEL_CHARS
                        + " characters, and no control characters");
        this.memberName = name;
        return this;
    }

    /**
     * For a gateway that is a member on behalf of a client.
     *
     * @param idleNs for how long the client has done nothing, which counts like the time since a poll. It is called on another thread
     */
    ReaderBuilder forClient(String clientHost, LongSupplier idleNs) {
        check(PresenceMessages.isValidLabel(clientHost), "a host is too long, or has control characters");
        this.host = clientHost;
        this.clientIdleNs = idleNs;
        return this;
    }

    /** Starts at the first position that is kept, which is the default. In a group, a start counts only if it is new. */
    public ReaderBuilder fromStart() {
        this.from = at(Bounds::start);
        this.fromKept = true;
        this.acceptsStale = false;
        return this;
    }

    /** Starts after everything that was acknowledged before it was opened. */
    public ReaderBuilder fromEnd() {
        this.from = at(Bounds::end);
        this.fromKept = true;
        this.acceptsStale = false;
        return this;
    }

    /** The open fails if the position lies outside the log, unless the reader's group has a position of its own. It also takes any {@link TrimmedException#clearPosition}. */
    public ReaderBuilder from(long position) {
        if (position == ReadBounds.ANEW) {
            return fromStart();
        }
        check(position >= 0, "a position cannot be negative");
        this.from = at(bounds -> position);
        this.fromKept = false;
        this.passed = PassedFloors.NONE;
        return this;
    }

    /** Starts with whatever its topics keep from a position on, and is not told of what is gone by now. */
    public ReaderBuilder fromKept(long position) {
        check(position >= 0, "a position cannot be negative");
        this.from = at(bounds -> bounds.check(Math.max(position, bounds.start())));
        this.fromKept = true;
        this.acceptsStale = true;
        return this;
    }

    /** Goes on where a reader of the same topics and keys was, and passes over what that one would have. */
    public ReaderBuilder from(Bookmark bookmark) {
        from(bookmark.position());
        this.passed = bookmark.passed();
        return this;
    }

    /** Starts at the first message that was ordered at or after a time, or at the end if there is none yet. */
    public ReaderBuilder from(Instant time) {
        this.from = (log, inGroup, named, bounds) -> hasPosition(inGroup)
                .thenCompose(
                        has -> has ? CompletableFuture.completedFuture(bounds.start()) : log.startFor(time, named));
        this.fromKept = true;
        this.acceptsStale = false;
        return this;
    }

    /** Stops before a position. See {@link Reader#isFinished}. */
    public ReaderBuilder until(long position) {
        check(position >= 0, "a position cannot be negative");
        this.until = bounds -> position;
        this.endMoves = false;
        return this;
    }

    /** Has the end that was given move with compaction, as that of {@link #untilEnd} does. */
    void moveEndWithCompaction() {
        this.endMoves = true;
    }

    /** Stops at the end that the log had when it was opened. If compaction has since replaced messages with later ones, it reads those too. */
    public ReaderBuilder untilEnd() {
        this.until = Bounds::end;
        this.endMoves = true;
        return this;
    }

    /**
     * Whether it goes through relays when the cluster has some. By default it does, unless it has a filter and no other
     * reader wants its messages.
     */
    public ReaderBuilder useRelays(boolean use) {
        this.relays = use ? RelayUse.ALWAYS : RelayUse.NEVER;
        return this;
    }

    /** About how much it fetches ahead of the application, 64 MiB by default. It takes memory only as it needs it. */
    public ReaderBuilder bufferBytes(int bytes) {
        check(bytes >= 1024, "bufferBytes must be at least 1024");
        this.bufferBytes = bytes;
        return this;
    }

    /** Makes polls throw once the cluster has not served it for this long. By default it keeps trying. */
    public ReaderBuilder stallTimeout(Duration timeout) {
        check(!timeout.isNegative() && !timeout.isZero(), "stallTimeout must be above zero");
        this.stallTimeoutNs = TimeUnit.NANOSECONDS.convert(timeout);
        return this;
    }

    /** For a gateway with the admin right that passes on only what a user may read: trims of other topics are then no loss. */
    ReaderBuilder forUser(Principal user) {
        this.readScope = user.readScope();
        return this;
    }

    /** Opens a reader, or throws {@link WeftException}. */
    public Reader open() {
        CompletableFuture<Reader> opening = openAsync();
        try {
            return weft.await(opening);
        } catch (RuntimeException e) {
            // After an interrupt the open goes on, and nobody else could close its reader.
            opening.thenAccept(Reader::closeAsync);
            throw e;
        }
    }

    /** If the future is cancelled or timed out, the reader is closed as soon as it has opened. */
    public CompletableFuture<Reader> openAsync() {
        return openAsync(weft.nextReadLoop(), weft.readsAsStored());
    }

    /** With {@code asStored} it reads the log itself, with what floors hide and compaction drops. */
    CompletableFuture<Reader> openAsync(ReadLoop home, boolean asStored) {
        check(!shared || !group.isEmpty(), "sharedByKey needs a group");
        check(key == null || group.isEmpty(), "a group reads every key: leave out key or group");
        check(!counts || !group.isEmpty(), "countDeliveries needs a group");
        check(listener == null || !group.isEmpty(), "a listener needs a group");
        check(group.isEmpty() || slots.equals(Slots.ALL), "a group divides the keys itself: use sharedByKey");
        ReadOptions options = new ReadOptions(
                topics,
                slots,
                partitions,
                group,
                shared,
                sessionTimeoutMs,
                relays,
                bufferBytes,
                stallTimeoutNs,
                key,
                endMoves,
                readScope);
        MemberOptions member = new MemberOptions(memberName, host, pollTimeoutNs, clientIdleNs, counts);
        Start first = from;
        boolean kept = fromKept;
        boolean isToldOfStale = kept && !acceptsStale;
        PassedFloors given = filesFirst ? PassedFloors.NOT_EVEN_TOMBSTONES : passed;
        GroupListener told = listener == null ? new GroupListener() {} : listener;
        ToLongFunction<Bounds> end = until;
        Log log = new Log(weft, home);
        CompletableFuture<Reader> opened = new CompletableFuture<>();
        Floors floors = new Floors(home, asStored ? List.of() : topics);
        boolean inGroup = !options.group().isEmpty();
        log.boundsFor(floors.topics())
                .thenCombine(
                        Weft.start(home.loop(), kept ? floors.loadSettled(inGroup) : floors.load(inGroup)),
                        (found, loaded) -> {
                            floors.beginWithin(
                                    filesFirst && found.hasArchive()
                                            ? new ReadBounds(
                                                    found.start(), found.end(), found.end(), found.gone(), true)
                                            : found);
                            return new Bounds(found.start(), found.end());
                        })
                .thenCompose(bounds -> inGroup || !floors.gone().passesTombstones(0)
                        ? CompletableFuture.completedFuture(bounds)
                        : Weft.start(home.loop(), floors.loadCreations()).thenApply(loaded -> bounds))
                .thenCompose(bounds -> first.find(log, options.group(), floors.topics(), bounds)
                        .thenCompose(asked -> begin(home, options, floors, asked, end.applyAsLong(bounds), kept, given))
                        .thenApply(begun -> isToldOfStale
                                ? new Bookmark(begun.position(), begun.passed().withoutStale())
                                : begun)
                        .thenCompose(begun -> options.group().isEmpty()
                                ? CompletableFuture.completedFuture(begun)
                                : weft.groups()
                                        .starts()
                                        .begin(options.group(), floors, begun)
                                        .thenApply(done -> begun))
                        .thenCompose(begun -> Reader.open(
                                weft,
                                home,
                                options,
                                member,
                                floors,
                                begun.passed(),
                                told,
                                begun.position(),
                                end.applyAsLong(bounds))))
                .whenComplete((reader, failure) -> {
                    if (failure != null) {
                        opened.completeExceptionally(failure);
                    } else if (!opened.complete(reader)) {
                        reader.closeAsync();
                    }
                });
        return opened;
    }

    /** A reader that asks for whatever is kept has lost nothing. */
    private CompletableFuture<Bookmark> begin(
            ReadLoop home, ReadOptions options, Floors floors, long asked, long end, boolean kept, PassedFloors given) {
        Bounds bounds = new Bounds(floors.bounds().start(), floors.bounds().end());
        if (!kept) {
            PassedFloors held = given.handedAtMostTo(bounds.end());
            return checkStart(home, options, floors, asked, end, held)
                    .thenApply(position -> new Bookmark(position, held.isNew(asked) ? held.newAt(position) : held));
        }
        long first = Math.max(bounds.start(), Math.min(floors.lowest(), bounds.end()));
        return CompletableFuture.completedFuture(
                asked <= first ? new Bookmark(first, floors.gone().newAt(first)) : new Bookmark(asked, floors.gone()));
    }

    /** A start outside the log will do for a group that has a position, and a trimmed one if none of the reader's messages is gone. */
    private CompletableFuture<Long> checkStart(
            ReadLoop home, ReadOptions options, Floors floors, long position, long end, PassedFloors given) {
        ReadBounds kept = floors.bounds();
        Bounds bounds = new Bounds(kept.start(), kept.end());
        if (position >= bounds.start() && position <= bounds.end()) {
            return CompletableFuture.completedFuture(position);
        }
        Filter filter = new Filter(options.topics(), options.slots());
        Supplier<CompletableFuture<Long>> resumed = () -> position > bounds.end()
                ? CompletableFuture.completedFuture(bounds.check(position))
                : Weft.start(
                                home.loop(),
                                ResumePoint.find(home, filter, options, position, end, slot -> position, given))
                        .thenCompose(found -> found.position() < bounds.start()
                                ? CompletableFuture.completedFuture(
                                        bounds.check(position, kept.clearOfTrim(), found.lossIsCertain()))
                                : Weft.start(home.loop(), ResumePoint.mayPassTombstones(home, floors, position, given))
                                        .thenApply(stays -> stays
                                                ? position
                                                : Math.max(position, Math.min(found.position(), end))));
        // Should the group be deleted just now, a start that has been trimmed still fails, at the first poll.
        return hasPosition(options.group())
                .thenCompose(has ->
                        has ? CompletableFuture.completedFuture(Math.min(position, bounds.end())) : resumed.get());
    }

    private CompletableFuture<Boolean> hasPosition(String inGroup) {
        return inGroup.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : weft.groups().hasPositionAsync(inGroup);
    }

    private static Start at(ToLongFunction<Bounds> position) {
        return (log, inGroup, named, bounds) -> CompletableFuture.completedFuture(position.applyAsLong(bounds));
    }

    private static void check(boolean valid, String message) {
        if (!valid) {
            throw new IllegalArgumentException(message);
        }
    }

    private interface Start {
        CompletableFuture<Long> find(Log log, String inGroup, List<String> named, Bounds bounds);
    }
}
