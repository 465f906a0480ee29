package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.Agent;
import io.weft.core.context.SettingsInForce;
import io.weft.core.context.ShardRequests;
import io.weft.core.context.ShardRouter;
import io.weft.core.epoch.EpochSource;
import io.weft.core.epoch.LocalRoot;
import io.weft.core.host.Host;
import io.weft.core.root.AskWarm;
import io.weft.core.view.Shortage;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.AskOutcome;
import io.weft.protocol.publish.ClosePublisher;
import io.weft.protocol.publish.DeleteName;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer role. An instance is one loop of the {@code SHARD} service, and hands each descriptor and request to the
 * shard that owns its bucket. Shard n runs on loop n modulo the number of loops, which is where its connections arrive.
 * {@link io.weft.core.view.GatheredShards} run on one more instance, which shares the root's loop.
 *
 * @param <S> the tenant's state
 */
public final class Sequencer<S extends ShardState.State<S>> implements ShardState.Lane<S> {
    private final Loop loop;
    private final Descriptor stray = new Descriptor();
    private final SessionNumbers brokers = new SessionNumbers();
    private final ShardOutcomeFrames strays = new ShardOutcomeFrames(brokers);
    private ShardSettings settings;
    /** Null until the node has joined. */
    private @Nullable ShardRunner placements;

    private Sequencer(Loop loop, ShardSettings settings) {
        this.settings = settings;
        this.loop = loop;
    }

    /** Starts the role's loops and serves their services. Shards start once the node has joined. */
    public static <S extends ShardState.State<S>> void start(
            Host host, Agent agent, EpochSource epochs, ShardState<S> tenant, @Nullable LocalRoot root) {
        ShardSettings settings = ShardSettings.of(host.settings());
        ShardMetrics metrics = ShardMetrics.in(host.metrics());
        KeyLoader keyLoader = new KeyLoader(host);
        int loops = settings.loops();
        List<Host.Lane> lanes = new ArrayList<>();
        for (int i = 0; i < (root == null ? loops : loops + 1); i++) {
            int lane = i;
            LocalRoot shared = lane == loops ? root : null;
            Sequencer<S> sequencer =
                    new Sequencer<>(shared == null ? host.newLoop("shard-" + lane) : shared.loop(), settings);
            Routes routes = sequencer.routes();
            tenant.addRoutes(routes, sequencer);
            TransactionRoutes.addTo(routes, sequencer);
            lanes.add(new Host.Lane(sequencer.loop, routes));
            agent.onJoined(sequencer.loop, cluster -> {
                SettingsInForce.follow(
                        cluster, host.settings(), inForce -> sequencer.settings = ShardSettings.of(inForce));
                SequencerContext context = new SequencerContext(
                        host,
                        cluster,
                        epochs,
                        tenant,
                        () -> sequencer.settings,
                        metrics,
                        sequencer.brokers,
                        keyLoader,
                        new ShardRouter(cluster),
                        shared);
                sequencer.placements = new ShardRunner(context, shard -> shard % loops == lane);
                sequencer.placements.reconcile();
            });
        }
        host.serve(Service.SHARD, lanes.subList(0, loops));
        if (root != null) {
            host.serve(Service.GATHERED_SHARDS, lanes.subList(loops, loops + 1));
        }
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public ShardState.@Nullable Owned<S> bucket(int bucket) {
        Shard shard = ownerOf(bucket);
        if (shard == null) {
            Bucket followed = placements == null ? null : placements.followed(bucket);
            return followed == null ? null : new FollowedBucket<>(loop, followed);
        }
        return shard.isFull() ? null : shard.owned(bucket);
    }

    @Override
    public @Nullable Failure readOnlyRefusal() {
        return placements == null ? null : placements.readOnlyRefusal();
    }

    @Override
    public @Nullable List<ShardState.Owned<S>> bucketsOf(int id) {
        for (Shard shard : placements == null ? List.<Shard>of() : placements.shards()) {
            if (shard.info.id() == id && !shard.isFull()) {
                List<ShardState.Owned<S>> found = new ArrayList<>();
                for (int bucket = shard.buckets.first(); bucket < shard.buckets.end(); bucket++) {
                    // There is always one, for the reply to go through.
                    if (found.isEmpty() || shard.buckets.get(bucket).hasTenantState()) {
                        found.add(shard.owned(bucket));
                    }
                }
                return found;
            }
        }
        return null;
    }

    @Override
    public boolean isShortOfSpace() {
        return placements != null && placements.shards().stream().anyMatch(Shard::isShortOfSpace);
    }

    private Routes routes() {
        return new Routes()
                .onFrame(FrameType.DESCRIPTORS, this::onDescriptors)
                .onRequest(ShardRequests.Open.class, this::onOpen)
                .onRequest(ShardRequests.Close.class, this::onClose)
                .onRequest(ShardRequests.Delete.class, this::onDelete)
                .onRequest(ShardRequests.Note.class, this::onNote)
                .onRequest(ShardRequests.NoteReach.class, this::onNoteReach)
                .onRequest(ShardRequests.OutcomeOf.class, this::onOutcome)
                .onRequest(ShardRequests.ListBatches.class, this::onListBatches)
                .onRequest(
                        ShardRequests.CopyBucket.class,
                        (ShardRequests.CopyBucket ask, Reply<ShardRequests.BucketCopy> reply) -> reply.send(
                                placements == null ? ShardRequests.BucketCopy.NONE : placements.copy(ask.bucket())))
                .onRequest(
                        ShardRequests.CopyOwnedBucket.class,
                        (ShardRequests.CopyOwnedBucket ask, Reply<ShardRequests.OwnedCopy> reply) -> reply.send(
                                placements == null ? ShardRequests.OwnedCopy.NONE : placements.copyOwned(ask.bucket())))
                .onRequest(AskWarm.class, this::onAskWarm);
    }

    private void onDescriptors(Session session, ByteBuf frame) {
        Descriptors.check(frame);
        int from = brokers.retain(session);
        int at = frame.readerIndex();
        while (at < frame.writerIndex()) {
            Shard shard = ownerOf(Buckets.ofPublisher(Descriptors.publisher(frame, at)));
            if (shard != null) {
                at = shard.orderer.onDescriptors(from, frame, at);
            } else {
                stray.read(from, frame, at);
                strays.add(stray, ShardOutcomes.NOT_NOW, ShardOutcomes.NOT_TAKEN);
                at = Descriptors.next(frame, at);
            }
        }
        strays.send();
        brokers.release(from);
    }

    private void onOpen(ShardRequests.Open open, Reply<OpenPublisher.Result> reply) {
        withOwner(open.request().bucket(), reply, owner -> owner.open(open, reply));
    }

    private void onClose(ShardRequests.Close close, Reply<Done> reply) {
        ClosePublisher request = close.request();
        withOwner(
                request.bucket(),
                reply,
                owner -> owner.close(close.principal(), request.publisher(), request.confirmed(), reply));
    }

    private void onDelete(ShardRequests.Delete delete, Reply<DeleteName.Remaining> reply) {
        withOwner(delete.request().bucket(), reply, owner -> owner.delete(delete, reply));
    }

    private void onNote(ShardRequests.Note note, Reply<NameNote.Kept> reply) {
        withOwner(note.request().bucket(), reply, owner -> owner.note(note.principal(), note.request(), reply));
    }

    private void onOutcome(ShardRequests.OutcomeOf ask, Reply<AskOutcome.SequenceUse> reply) {
        withOwner(ask.request().bucket(), reply, owner -> owner.outcome(ask.principal(), ask.request(), reply));
    }

    private void onNoteReach(ShardRequests.NoteReach ask, Reply<NameNote.Reach> reply) {
        withOwner(
                Buckets.ofPublisher(ask.publisher()),
                reply,
                owner -> owner.noteReach(ask.principal(), ask.publisher(), reply));
    }

    private void onListBatches(ShardRequests.ListBatches ask, Reply<ShardRequests.ListedBatches> reply) {
        Shard shard = ownerOf(ask.firstBucket());
        if (shard == null) {
            reply.fail(isShortOfSpace() ? Shortage.REFUSAL : Slices.NOT_OWNER);
        } else {
            shard.identities.listBatches(ask, !shard.isFull(), reply);
        }
    }

    private void onAskWarm(AskWarm ask, Reply<AskWarm.Warm> reply) {
        reply.send(new AskWarm.Warm(placements != null && placements.warm(ask)));
    }

    private void withOwner(int bucket, Reply<?> reply, Consumer<Identities> action) {
        withOwner(bucket, Shard::isFull, reply, shard -> action.accept(shard.identities));
    }

    /** Refuses a request for now, unless a shard here owns its bucket and is not busy. */
    void withOwner(int bucket, Predicate<Shard> isBusy, Reply<?> reply, Consumer<Shard> action) {
        Shard shard = ownerOf(bucket);
        Failure readOnly = readOnlyRefusal();
        if (readOnly != null) {
            reply.fail(readOnly);
        } else if (shard == null || isBusy.test(shard)) {
            reply.fail(isShortOfSpace() ? Shortage.REFUSAL : Slices.NOT_OWNER);
        } else {
            action.accept(shard);
        }
    }

    private @Nullable Shard ownerOf(int bucket) {
        return placements == null ? null : placements.ownerOf(bucket);
    }
}
