package io.weft.core.shard;

import io.weft.core.context.ShardRequests;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.publish.AskOutcome;
import io.weft.protocol.publish.DeleteName;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.OpenWithRepeats;
import io.weft.protocol.publish.Stamps;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Opens, fences, closes and expires the publishers of one shard, and keeps their number within its limits. Each step is
 * a record in the open slice, and every reply waits for that slice's grant. A limit refuses newcomers and evicts nobody.
 */
final class Identities {

    /** The most by which a stamp must be older than the expiry of names before it is forgotten. */
    private static final long GRACE_MS = 30 * 24 * Stamps.HOUR_MS;

    /** Parts of the room for names. Kafka's producers are refused at seven eighths. */
    private static final double SHORT_OF_ROOM = 0.75;

    private static final double OUT_OF_ROOM = 0.85;

    private static final int MAX_EXPIRED = 4096;

    private static final String MORE_ROOM = ", the number of shards or the sequencers' memory, whichever is the limit";

    private final Loop loop;
    private final SequencerContext context;
    private final BucketRange buckets;
    private final ShardMemory memory;
    private final Publishers table;
    private final IdentityRoom room;
    private final Slices slices;
    private final long startNs;
    private final CountsSetBack setBack;
    private final long firstId;

    /**
     * By bucket, what an open must replace to create a name. It is negative, so no identity equals it. Each owner draws its own,
     * and a new one after every deletion of a name, also a missing one, and every refusal for lack of room.
     */
    private final Map<Integer, Long> revisions = new HashMap<>();

    /** The next sequence of each publisher that this generation has lately expired, oldest first. */
    private final Long2LongLinkedOpenHashMap expiredAt = new Long2LongLinkedOpenHashMap(0);

    /** The shortest expiry by which this generation has ended a publisher. */
    private long shortestExpiryNs = Long.MAX_VALUE;

    Identities(SequencerContext context, BucketRange buckets, ShardMemory memory, Slices slices, long startNs) {
        this.loop = context.loop();
        this.context = context;
        this.buckets = buckets;
        this.memory = memory;
        this.table = buckets.publishers;
        this.slices = slices;
        this.startNs = startNs;
        this.setBack = CountsSetBack.in(context.cluster().view());
        this.firstId = context.firstIdentity();
        this.room = new IdentityRoom(buckets, memory);
    }

    IdentityRoom room() {
        return room;
    }

    int publishers() {
        return room.publishers();
    }

    /**
     * For at least this long, nothing from a sequence on has been ordered of a publisher without a name that is gone and did
     * not end itself. If it is not remembered how far that got, it either went before this generation began, or was idle for
     * an expiry that this generation has applied.
     */
    long unorderedForNs(long publisher, long sequence) {
        if (sequence >= expiredAt.getOrDefault(publisher, Long.MAX_VALUE)
                || buckets.ofPublisher(publisher).leases.expiredBefore(publisher, sequence)) {
            return Long.MAX_VALUE;
        }
        return Math.min(loop.nowNs() - startNs, shortestExpiryNs);
    }

    void open(ShardRequests.Open open, Reply<OpenPublisher.Result> reply) {
        long principal = open.principal();
        OpenPublisher request = open.request();
        long user = Bucket.userOf(request.name(), open.admin() ? 0 : principal, open.user());
        Bucket bucket = buckets.get(request.bucket());
        boolean named = !request.name().isEmpty();
        if (!named && answerRepeat(bucket, principal, request.nonce(), reply)) {
            return;
        }
        boolean takesPlace = !named && endReplaced(principal, request);
        Bucket.Name name = bucket.name(request.name());
        long current = name != null ? table.id(bucket.row(name)) : named ? revision(bucket) : 0;
        long nonce = name == null ? request.nonce() : Stamps.atLeast(request.nonce(), name.stamp());
        if (name != null && table.principal(bucket.row(name)) != principal) {
            refuse(reply, Failure.Code.DENIED, "the name '" + name.text() + "' belongs to another principal");
        } else if (name != null && name.nonce() == nonce) {
            replyOpened(bucket, name, reply);
        } else if (name != null && request.term() < name.term()) {
            refuse(reply, Failure.Code.FENCED, "the name '" + name.text() + "' has been opened in a later term");
        } else if (named
                && request.term() == 0
                && !open.acceptsRepeats()
                && LostCounts.in(context.cluster().view()).has(bucket, name)) {
            slices.refuse(reply, OpenWithRepeats.NEEDED);
        } else if (bucket.mayHaveForgotten(request)) {
            refuse(reply, Failure.Code.NOT_FOUND, "the name '" + request.name() + "' may have expired since that hour");
        } else if (name == null && !takesPlace && !room.hasRoomForPublisher(bucket, user)) {
            memory.onRefused(false);
            revisions.remove(bucket.number);
            refuse(reply, Failure.Code.FULL, "too many publishers: close some, or raise shard.publishers" + MORE_ROOM);
        } else if (name == null && named && !room.hasRoomForName(bucket, request.name(), user)) {
            memory.onRefused(true);
            revisions.remove(bucket.number);
            refuse(
                    reply,
                    Failure.Code.FULL,
                    (OpenPublisher.isKafkaProducers(request.name())
                                    ? "too many producers' partitions: reuse producers"
                                    : "too many publisher names: delete some")
                            + ", or raise shard.names" + MORE_ROOM);
        } else if (named && request.replaces() != current) {
            slices.reply(reply, () -> new OpenPublisher.Conflict(current));
        } else {
            if (name != null) {
                setBackIfGivenUp(bucket, name);
                sealNote(bucket, Objects.requireNonNull(bucket.name(request.name())));
            }
            long id = table.newId(request.bucket(), name == null ? -1 : bucket.row(name), firstId);
            change(new Change.PublisherOpened(
                    id, principal, request.stopAtLoss(), request.name(), nonce, request.term()));
            table.setActiveNs(table.require(id), loop.nowNs() - startNs);
            Bucket.Name opened = bucket.name(request.name());
            if (opened == null) {
                Change.Leased lease = new Change.Leased(id, nonce, settings().expiryNs());
                change(lease);
                replyOpened(lease, reply);
            } else {
                if (name == null && open.user() != 0) {
                    change(new Change.Charged(id, open.user()));
                }
                replyOpened(bucket, opened, reply);
            }
        }
    }

    /** Gives a repeated open without a name the identity of its first copy, and returns whether it was one. */
    private boolean answerRepeat(Bucket bucket, long principal, long nonce, Reply<OpenPublisher.Result> reply) {
        Change.Leased lease = bucket.leases.find(nonce, id -> table.principal(table.require(id)) == principal);
        if (lease != null) {
            table.setActiveNs(table.require(lease.publisher()), loop.nowNs() - startNs);
            replyOpened(lease, reply);
        }
        return lease != null;
    }

    void close(long principal, long publisher, long confirmed, Reply<Done> reply) {
        int row = table.find(publisher);
        if (row >= 0 && table.principal(row) != principal) {
            refuse(reply, Failure.Code.DENIED, "publisher " + publisher + " belongs to another principal");
            return;
        }
        if (row >= 0 && !table.has(row, Publishers.STAGES)) {
            change(new Change.PublisherEnded(publisher, confirmed));
        }
        slices.reply(reply, Done::new);
    }

    void delete(ShardRequests.Delete request, Reply<DeleteName.Remaining> reply) {
        Bucket bucket = buckets.get(request.request().bucket());
        Bucket.Name name = bucket.name(request.request().name());
        if (name != null && !request.admin() && table.principal(bucket.row(name)) != request.principal()) {
            refuse(reply, Failure.Code.DENIED, "the name '" + name.text() + "' belongs to another principal");
            return;
        }
        long current = name == null ? 0 : table.id(bucket.row(name));
        boolean meant = current == request.request().identity();
        if (name != null && meant) {
            if (name.stamp() != Stamps.NONE && !isPast(name.stamp(), settings().nameExpiryNs() / 1_000_000)) {
                // Drops the stamp, or any user could have the opens of others refused for years.
                long id = table.newId(bucket.number, bucket.row(name), firstId);
                change(new Change.PublisherOpened(id, request.principal(), true, name.text(), 0, name.term()));
            }
            change(new Change.NameDeleted(name.text()));
        }
        if (name == null) {
            revisions.remove(bucket.number);
        }
        slices.reply(reply, () -> new DeleteName.Remaining(meant ? 0 : current));
    }

    void note(long principal, NameNote request, Reply<NameNote.Kept> reply) {
        Bucket bucket = buckets.get(request.bucket());
        if (requireName(principal, request.publisher(), reply)) {
            if (bucket.notes.isNews(request)) {
                bucket.notes.put(request);
                slices.record(request);
            }
            NameNote.Kept kept = bucket.notes.get(request.publisher());
            slices.reply(reply, () -> kept);
        }
    }

    void noteReach(long principal, long publisher, Reply<NameNote.Reach> reply) {
        if (requireName(principal, publisher, reply)) {
            long ordered = buckets.ofPublisher(publisher).notes.reach(publisher);
            slices.reply(reply, () -> new NameNote.Reach(ordered));
        }
    }

    void outcome(long principal, AskOutcome ask, Reply<AskOutcome.SequenceUse> reply) {
        if (requireName(principal, ask.publisher(), reply)) {
            int row = table.find(ask.publisher());
            boolean isUsed = ask.sequence() < table.next(row);
            int index = isUsed ? table.indexOf(row, ask.sequence()) : -1;
            List<OpenPublisher.Outcome> batch = index < 0
                    ? List.of()
                    : List.of(new OpenPublisher.Outcome(
                            table.sequence(row, index), table.messages(row, index), table.position(row, index)));
            slices.reply(
                    reply,
                    () -> new AskOutcome.SequenceUse(
                            isUsed,
                            batch.isEmpty()
                                    ? null
                                    : slices.grants().resolve(batch).get(0)));
        }
    }

    /** A slice without its grant may lie in the range. So it waits for a commit, unless that could take until the trim has made room. */
    void listBatches(ShardRequests.ListBatches ask, boolean mayWait, Reply<ShardRequests.ListedBatches> reply) {
        Supplier<ShardRequests.ListedBatches> list = () -> {
            List<ShardRequests.ProducerBatches> found = new ArrayList<>();
            int number = ask.firstBucket();
            for (int seen = 0;
                    number < Math.min(ask.endBucket(), buckets.end()) && seen < IdentityRoom.MAX_NAMES_IN_BUCKET;
                    number++) {
                Bucket bucket = buckets.get(number);
                bucket.findProducerBatches(slices.grants(), ask.from(), ask.to(), found::add);
                seen += bucket.kafkaNames() + bucket.earlierOutcomes();
            }
            return new ShardRequests.ListedBatches(found, number);
        };
        if (mayWait && room.hasKafkaNames() && slices.grants().endPosition() < ask.to()) {
            slices.reply(reply, list);
        } else {
            reply.send(list.get());
        }
    }

    /** Refuses the request unless it is of a name's current identity, and returns whether it is. */
    private boolean requireName(long principal, long publisher, Reply<?> reply) {
        int row = table.find(publisher);
        if (row < 0 || table.has(row, Publishers.CLOSED) || !table.has(row, Publishers.NAMED)) {
            refuse(reply, Failure.Code.FENCED, "this publisher no longer has its name: stop it, or open a new one");
            return false;
        } else if (table.principal(row) != principal) {
            refuse(reply, Failure.Code.DENIED, "publisher " + publisher + " belongs to another principal");
            return false;
        }
        return true;
    }

    /** Ends the publishers without a name, and deletes the temporary names, that have long not been heard from. */
    void expireIdle(Bucket bucket) {
        long kafkaExpiryNs = kafkaExpiryNs(bucket);
        table.forEach(bucket.number, row -> {
            long idleNs = loop.nowNs() - startNs - table.activeNs(row);
            if (idleNs > settings().expiryNs() && !table.has(row, Publishers.NAMED | Publishers.STAGES)) {
                expire(bucket, row);
            } else if (idleNs > kafkaExpiryNs) {
                Bucket.Name name = bucket.name(row);
                if (name != null && name.term() > 0) {
                    boolean guarded = name.stamp() != Stamps.NONE && OpenPublisher.isKafkaProducers(name.text());
                    // Each deletion makes room, and so lengthens the expiry of the next.
                    long expiryNs = guarded ? kafkaExpiryNs(bucket) : settings().nameExpiryNs();
                    if (idleNs > expiryNs && mayForget(bucket, name.stamp(), expiryNs)) {
                        change(new Change.NameDeleted(name.text()));
                    }
                }
            }
        });
    }

    /**
     * The expiry of Kafka's producers. Just before new ones would be refused, it falls from {@code name.expiry} to a 24th of it, so
     * those that have been idle longest make room. Their stamps keep a retry from being stored again, however early they go.
     */
    private long kafkaExpiryNs(Bucket bucket) {
        long mostNs = settings().nameExpiryNs();
        long leastNs = Math.max(mostNs / 24, Math.min(mostNs, TimeUnit.MINUTES.toNanos(1)));
        double shortage = (room.taken(bucket) - SHORT_OF_ROOM) / (OUT_OF_ROOM - SHORT_OF_ROOM);
        return shortage <= 0 ? mostNs : leastNs + (long) ((mostNs - leastNs) * Math.max(0, 1 - shortage));
    }

    /** The counts stay, so a retry whose outcome is forgotten is still not stored again. */
    void forgetOutcomes(Bucket bucket) {
        int most = memory.maxEarlierOutcomesInBucket();
        if (bucket.earlierOutcomes() > most) {
            change(new Change.OutcomesForgotten(bucket.number, most));
        }
    }

    /**
     * Forgetting a stamp refuses later opens with older ones. So it waits until room is wanted and the stamp is well in
     * the past. The grace shrinks as room is taken, to none at half, so the oldest stamps go first. A wrong clock can cause
     * such refusals, or keep a name for longer, and nothing worse.
     */
    private boolean mayForget(Bucket bucket, int stamp, long expiryNs) {

        long graceMs = (long) (GRACE_MS * Math.max(0, 1 - 2 * room.taken(bucket)));
        return stamp == Stamps.NONE || (room.isWanted(bucket) && isPast(stamp, graceMs + expiryNs / 1_000_000));
    }

    private void expire(Bucket bucket, int row) {
        if (settings().expiryNs() < bucket.leases.expiryNs(table.id(row))) {
            change(new Change.ExpiredEarly(table.id(row), table.next(row)));
        }
        shortestExpiryNs = Math.min(shortestExpiryNs, settings().expiryNs());
        if (expiredAt.size() == MAX_EXPIRED) {
            expiredAt.removeFirstLong();
        }
        expiredAt.put(table.id(row), table.next(row));
        change(new Change.PublisherEnded(table.id(row), 0));
    }

    /** Ends the identity that a publisher without a name is renewing, and returns whether there was one. */
    private boolean endReplaced(long principal, OpenPublisher request) {
        long replaced = request.replaces();
        int row = replaced > 0 && Buckets.ofPublisher(replaced) == request.bucket() ? table.find(replaced) : -1;
        if (row < 0 || table.principal(row) != principal || table.has(row, Publishers.NAMED | Publishers.STAGES)) {
            return false;
        }
        change(new Change.PublisherEnded(replaced, 0));
        return true;
    }

    private boolean isPast(int stamp, long byMs) {
        return stamp + 1 < (loop.wallMs() - byMs) / Stamps.HOUR_MS;
    }

    private void setBackIfGivenUp(Bucket bucket, Bucket.Name name) {
        long limit = setBack.limitOf(bucket, name);
        if (limit < bucket.ordered(name)) {
            CountsSetBack.Step step = new CountsSetBack.Step(name.text(), limit);
            bucket.setBack(step);
            slices.record(step);
        }
    }

    private void sealNote(Bucket bucket, Bucket.Name name) {
        NameNote sealed = bucket.notes.sealed(table.id(bucket.row(name)), bucket.ordered(name));
        if (sealed != null) {
            bucket.notes.put(sealed);
            slices.record(sealed);
        }
    }

    private void replyOpened(Change.Leased lease, Reply<OpenPublisher.Result> reply) {
        slices.reply(reply, () -> new OpenPublisher.Opened(lease.publisher(), lease.expiryNs(), 0, List.of(), false));
    }

    private void replyOpened(Bucket bucket, Bucket.Name name, Reply<OpenPublisher.Result> reply) {
        long id = table.id(bucket.row(name));
        long expiryNs = name.term() > 0 ? settings().nameExpiryNs() : settings().expiryNs();
        List<OpenPublisher.Outcome> earlier = bucket.earlierOutcomes(name);
        boolean mayHaveExpired = bucket.mayHaveBeenDeleted(name);
        slices.reply(
                reply,
                () -> new OpenPublisher.Opened(
                        id, expiryNs, name.orderedBefore(), slices.grants().resolve(earlier), mayHaveExpired));
    }

    private long revision(Bucket bucket) {
        return revisions.computeIfAbsent(bucket.number, number -> loop.random().nextLong(Long.MIN_VALUE, -1));
    }

    private ShardSettings settings() {
        return context.settings();
    }

    private void refuse(Reply<?> reply, Failure.Code code, String message) {
        slices.refuse(reply, new Failure(code, message));
    }

    private void change(Change change) {
        Bucket bucket = buckets.get(change.bucket());
        long identity = change instanceof Change.NameDeleted deleted
                ? Objects.requireNonNull(bucket.name(deleted.name())).firstId()
                : change.publisher();
        room.count(bucket, identity, -1);
        bucket.apply(change);
        room.count(bucket, identity, 1);
        slices.record(change);
        if (change instanceof Change.NameDeleted) {
            revisions.remove(bucket.number);
        }
    }
}
