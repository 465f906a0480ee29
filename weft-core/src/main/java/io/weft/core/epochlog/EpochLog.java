package io.weft.core.epochlog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.Catalog;
import io.weft.core.context.Agent;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Proposal;
import io.weft.core.epochlog.EpochMessages.AddSpan;
import io.weft.core.epochlog.EpochMessages.AskDirectory;
import io.weft.core.epochlog.EpochMessages.AskProgress;
import io.weft.core.epochlog.EpochMessages.AskUnarchived;
import io.weft.core.epochlog.EpochMessages.Directory;
import io.weft.core.epochlog.EpochMessages.Progress;
import io.weft.core.epochlog.EpochMessages.StoreBlock;
import io.weft.core.epochlog.EpochMessages.StoreRewound;
import io.weft.core.epochlog.EpochMessages.TrimEpochs;
import io.weft.core.epochlog.EpochMessages.Unarchived;
import io.weft.core.history.Rewinds;
import io.weft.core.host.Host;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.Root;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Partner;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.Shortage;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Reply;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's part of the epoch log: the epochs that are not archived yet, and the directory of those that are.
 *
 * <p>Every kept epoch is in one of the two, since an epoch is forgotten only when the place of its copy commits. Full
 * runs of the directory are folded into pages, so its size grows with the logarithm of the log's length. A stored slice
 * is kept for as long as its epoch.
 */
public final class EpochLog implements RootPart {
    /** Beyond this much that waits for the archive, the root grants nothing. Logs are replayed by it, so it cannot change. */
    private static final long MOST_UNARCHIVED_BYTES = 128L << 20;

    private static final long MOST_BYTES_WHILE_EMPTY = 16 << 20;
    static final long HEARTBEAT_NS = 50_000_000;

    private static final Failure UNWRITTEN =
            new Failure(Failure.Code.UNAVAILABLE, "the epoch log cannot be written: check the brokers' disks");

    private final Host host;
    private final MemoryShare memory;
    private final Agent agent;
    private final RootState state;
    private final Catalog catalog;
    private final LongSupplier lowestReplayEpoch;
    private final EpochWindow unarchived;
    private final List<Span> spans = new ArrayList<>();
    private final FollowerArchiver followerArchiver;
    private final OncePerTurn follow;
    private final Loop loop;
    private long nextHeartbeatNs;
    private long firstEpoch;
    private long archivedEnd;
    private @Nullable EpochFeed feed;
    private @Nullable OncePerTurn push;

    /** {@code lowestReplayEpoch} is replicated state too: the lowest epoch that a shard's new owner could need. */
    public EpochLog(Host host, Agent agent, Root root, Catalog catalog, LongSupplier lowestReplayEpoch) {
        this.host = host;
        this.memory = host.memory().share(MemoryUse.EPOCHS);
        this.agent = agent;
        this.state = root.state();
        this.unarchived = new EpochWindow(root.loop().allocator());
        this.loop = root.loop();
        this.followerArchiver = new FollowerArchiver(host, agent, loop, unarchived);
        this.follow = new OncePerTurn(loop, this::onEpochsAsFollower);
        this.nextHeartbeatNs = loop.nowNs();
        this.catalog = catalog;
        this.lowestReplayEpoch = lowestReplayEpoch;
    }

    @Override
    public String name() {
        return "epochs";
    }

    @Override
    public void register(Requests requests) {
        feed = new EpochFeed(unarchived, requests.routes(), state::view);
        requests.routes()
                .onRequest(StoreBlock.class, (StoreBlock block, Reply<Span> reply) -> store(0, block, reply))
                .onRequest(
                        StoreRewound.class,
                        (StoreRewound ask, Reply<Span> reply) -> store(ask.rewinds(), ask.block(), reply));
        requests.query(
                AskProgress.class,
                ask -> new Progress(
                        state.view().start(),
                        state.end(),
                        state.nextEpoch(),
                        ArchiveBounds.in(state.view()).inUse(),
                        state.view().start() - ArchiveBounds.logStart(state.view())));
        requests.query(AskDirectory.class, ask -> directory());
        requests.query(AskUnarchived.class, this::findUnarchived);
        requests.command(AddSpan.class, add -> add(add.span()));
        requests.command(TrimEpochs.class, trim -> trim(trim.firstEpoch()));
    }

    private void store(int rewinds, StoreBlock block, Reply<Span> reply) {
        if (rewinds == Rewinds.in(state.view())) {
            followerArchiver.onRequest(block, reply);
        } else {
            reply.fail(FollowerArchiver.NOT_NOW);
        }
    }

    @Override
    public @Nullable Failure checkSlice(ShardInfo shard, Proposal slice) {
        return unarchived.bytes() > MOST_UNARCHIVED_BYTES ? UNWRITTEN : null;
    }

    @Override
    public @Nullable Failure admitSlice() {
        if (hasMemory()) {
            return null;
        }
        memory.noteShortage();
        return UNWRITTEN;
    }

    /** In a shortage the shards hold back by themselves, and a trim needs the slices that they still send. */
    private boolean hasMemory() {
        return memory.count(unarchived.bytes()) || Shortage.in(state.view()).level() != Shortage.Level.NONE;
    }

    @Override
    public String waitingFor() {
        return unarchived.bytes() > MOST_UNARCHIVED_BYTES || !hasMemory() ? UNWRITTEN.message() : "";
    }

    @Override
    public void onEpoch(Epoch epoch) {
        Objects.requireNonNull(feed).add(epoch);
        if (push != null) {
            push.request();
        } else {
            follow.request();
        }
    }

    /** Only new epochs make a follower's heartbeats, so one that is stuck or cut off falls silent. */
    private void onEpochsAsFollower() {
        followerArchiver.storeIfApplied();
        if (loop.nowNs() - nextHeartbeatNs >= 0) {
            nextHeartbeatNs = loop.nowNs() + HEARTBEAT_NS / 2;
            Objects.requireNonNull(feed).heartbeat();
        }
    }

    @Override
    public void lead(Leadership leadership) {
        EpochFeed followers = Objects.requireNonNull(feed);
        push = new OncePerTurn(leadership.loop(), followers::push);
        push.request();
        leadership.onEnd(() -> {
            push = null;
            memory.count(0);
        });
        leadership.every(HEARTBEAT_NS, followers::heartbeat);
        agent.onJoined(leadership.loop(), cluster -> {
            if (leadership.isActive() && !Partner.isReadOnly(state.view())) {
                new EpochArchiver(host, cluster, leadership, this).start();
            }
        });
    }

    public long firstEpoch() {
        return firstEpoch;
    }

    /** For a standby that has the epochs below one: the directory, and the unarchived epochs that it lacks. */
    public byte[] cutFrom(long epoch) {
        return Wire.toBytes(Saved.class, new Saved(directory(), unarchived.from(epoch, Long.MAX_VALUE)));
    }

    /** From a command on a standby: takes what {@link #cutFrom} gave. */
    public void loadCut(byte[] cut) {
        Saved saved = Wire.fromBytes(cut, Saved.class);
        // As on the primary, the newest block stays.
        unarchived.dropBelow(saved.directory.endEpoch() > archivedEnd ? archivedEnd : 0);
        load(saved.directory);
        saved.unarchived.forEach(this::onEpoch);
    }

    /** From the command that adds to the {@link Rewinds}: leaves no epoch, as in a new cluster. */
    public void rewind() {
        replace(new Saved(new Directory(0, 0, List.of()), List.of()));
    }

    /** A copy for another loop. */
    public EpochSalvage.Taken take() {
        List<Epoch> copies = unarchived(Long.MAX_VALUE).stream()
                .map(epoch -> epoch.copyTo(Unpooled.buffer(epoch.encodedBytes())))
                .toList();
        return new EpochSalvage.Taken(directory(), copies, start());
    }

    /** Whether the damaged spans have not been folded into a page since, and the new blocks can still be referred to. */
    public boolean canMend(EpochSalvage.Mend mend) {
        return mend.replacements().stream()
                        .map(EpochSalvage.Replacement::damaged)
                        .allMatch(span -> span.endEpoch() <= firstEpoch || spans.contains(span))
                && mend.stored().stream()
                        .allMatch(span -> catalog.isOpen(span.ref().segment()));
    }

    /** From a command. Closing the segments keeps out any page of the damaged spans that is on its way. */
    public void mend(EpochSalvage.Mend mend) {
        mend.stored().forEach(span -> catalog.reference(span.ref(), span.endEpoch() - 1));
        for (EpochSalvage.Replacement replacement : mend.replacements()) {
            int index = spans.indexOf(replacement.damaged());
            if (index >= 0) {
                spans.remove(index);
                spans.addAll(index, replacement.spans());
            }
        }
        spans.subList(0, Key.NUMBER.searchSpans(spans, firstEpoch)).clear();
        catalog.closeAll(Kind.EPOCHS);
    }

    Directory directory() {
        return new Directory(firstEpoch, archivedEnd, List.copyOf(spans));
    }

    List<Epoch> unarchived(long enoughBytes) {
        return unarchived.from(archivedEnd, enoughBytes);
    }

    private Unarchived findUnarchived(AskUnarchived query) {
        List<Epoch> all = unarchived.epochs();
        int found = query.key().searchEpochs(all, query.value());
        Stream<Epoch> run = found == all.size()
                ? Stream.empty()
                : Stream.concat(
                        all.subList(Math.max(0, found - 1), found).stream(),
                        unarchived.from(all.get(found).number(), EpochArchiver.BLOCK_BYTES).stream());
        return new Unarchived(run.map(epoch -> {
                    ByteBuf bytes = Unpooled.buffer(epoch.encodedBytes());
                    epoch.write(bytes);
                    return ByteBufUtil.getBytes(bytes);
                })
                .toList());
    }

    long start() {
        return state.view().start();
    }

    /**
     * Until the log is first trimmed, the epochs before its first message are kept too. A recovery rebuilds from them the buckets
     * that have lost their checkpoints. But no trim can free a log with no message, so that keeps only so much.
     */
    boolean keepsFirstEpochs() {
        return start() == 0 && firstEpoch == 0 && (state.end() > 0 || catalog.closedBytes() < MOST_BYTES_WHILE_EMPTY);
    }

    /** The highest epoch below which all could be trimmed, as far as shards and the archive are concerned. */
    long trimLimit() {
        return Math.min(archivedEnd, lowestReplayEpoch.getAsLong());
    }

    private Done add(Span span) {
        int first = Key.NUMBER.searchSpans(spans, span.firstEpoch());
        List<Span> replaced = spans.subList(first, Key.NUMBER.searchSpans(spans, span.endEpoch()));
        boolean fits = span.level() == 0
                ? span.firstEpoch() == archivedEnd
                : !replaced.isEmpty()
                        && replaced.get(0).firstEpoch() >= span.firstEpoch()
                        && replaced.get(replaced.size() - 1).endEpoch() == span.endEpoch();
        if (!fits) {
            throw new Refusal(Failure.Code.INVALID, "the directory has moved on");
        }
        if (!catalog.reference(span.ref(), span.endEpoch() - 1)) {
            throw new Refusal(Failure.Code.NOT_FOUND, "the record's segment has been closed");
        }
        replaced.clear();
        spans.add(first, span);
        archivedEnd = Math.max(archivedEnd, span.endEpoch());
        // The newest block stays, or followers that have not had it yet would have to skip it.
        unarchived.dropBelow(span.level() == 0 ? span.firstEpoch() : 0);
        return new Done();
    }

    private Done trim(long wanted) {
        firstEpoch = Math.max(firstEpoch, Math.min(wanted, trimLimit()));
        spans.subList(0, Key.NUMBER.searchSpans(spans, firstEpoch)).clear();
        catalog.releaseBelow(Kind.EPOCHS, firstEpoch);
        catalog.releaseBelow(Kind.SLICES, firstEpoch);
        return new Done();
    }

    /** Epochs only describe the log. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, Saved.class, new Saved(directory(), unarchived.epochs()));
    }

    @Override
    public void load(ByteBuf in) {
        replace(Wire.read(in, Saved.class));
    }

    private void replace(Saved saved) {
        Objects.requireNonNull(feed).dropOutdated();
        load(saved.directory);
        unarchived.clear();
        saved.unarchived.forEach(unarchived::add);
    }

    private void load(Directory directory) {
        firstEpoch = directory.firstEpoch();
        archivedEnd = directory.endEpoch();
        spans.clear();
        spans.addAll(directory.spans());
    }

    private record Saved(Directory directory, List<Epoch> unarchived) {}
}
