package io.weft.core.shard;

import io.weft.core.context.Cluster;
import io.weft.core.context.TransactionRequests.OpenAs;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.ProducerMessages;
import io.weft.protocol.transaction.ProducerMessages.CheckProducer;
import io.weft.protocol.transaction.ProducerMessages.Claim;
import io.weft.protocol.transaction.ProducerMessages.EndProducerTransaction;
import io.weft.protocol.transaction.ProducerMessages.EnlistOffsets;
import io.weft.protocol.transaction.ProducerMessages.InitProducer;
import io.weft.protocol.transaction.ProducerMessages.ListProducers;
import io.weft.protocol.transaction.ProducerMessages.ListedProducer;
import io.weft.protocol.transaction.ProducerMessages.ListedStream;
import io.weft.protocol.transaction.ProducerMessages.Offer;
import io.weft.protocol.transaction.ProducerMessages.OfferOffsets;
import io.weft.protocol.transaction.ProducerMessages.OpenStream;
import io.weft.protocol.transaction.ProducerMessages.OpenedStream;
import io.weft.protocol.transaction.ProducerMessages.Opener;
import io.weft.protocol.transaction.ProducerMessages.Phase;
import io.weft.protocol.transaction.ProducerMessages.ProducerPage;
import io.weft.protocol.transaction.ProducerMessages.ProducerRequest;
import io.weft.protocol.transaction.ProducerMessages.ProducerState;
import io.weft.protocol.transaction.ProducerMessages.Verdict;
import io.weft.protocol.transaction.TransactionMessages;
import io.weft.protocol.transaction.TransactionMessages.OpenTransactor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides what listeners ask about Kafka's transactional producers, for one generation of a shard. {@link Transactions} stages their
 * batches and times them out, as it does any transactor's.
 *
 * <p>It keeps true that an id has one producer that can act; that a request which may have been sent during an earlier transaction does
 * nothing; and that a commit is confirmed only if it was made in this history. A transaction that the cluster aborts refuses all until
 * its producer has asked for an abort too, so no later part of it is committed alone.
 */
final class KafkaTransactions {
    private static final int MAX_STREAMS_IN_BUCKET = 16_384;
    private static final int MAX_TICKETS = 4096;

    /** A page of the list ends with the bucket that takes its producers and streams past this. */
    private static final int LISTED_AT_ONCE = 4096;

    private final BucketRange buckets;
    private final Slices slices;
    private final TransactorJournal journal;
    private final Transactions transactions;
    private final LateBatches late;
    private final Cluster cluster;
    private final long firstId;
    private final Loop loop;
    private final long startNs;

    KafkaTransactions(
            SequencerContext context,
            BucketRange buckets,
            Slices slices,
            TransactorJournal journal,
            Transactions transactions) {
        this.buckets = buckets;
        this.slices = slices;
        this.journal = journal;
        this.transactions = transactions;
        this.late = new LateBatches(buckets.publishers);
        this.cluster = context.cluster();
        this.firstId = context.firstIdentity();
        this.loop = context.loop();
        this.startNs = loop.nowNs();
    }

    /** It waits for the last commit to be settled, so that the new producer's consumer finds those offsets. */
    void init(InitProducer request, Reply<ProducerState> reply) {
        Claim claim = request.claim();
        Bucket bucket = buckets.get(request.bucket());
        Transactor earlier = bucket.transactors.named(claim.name());
        boolean isRunning = claim.producerId() != ProducerMessages.NO_PRODUCER;
        if (earlier == null) {
            if (isRunning && claim.producerId() < firstId) {
                answer(reply, ProducerState.of(Verdict.FENCED));
            } else if (transactions.room.makeForTransactor(bucket, request.user())) {
                open(bucket, null, request, reply);
            } else {
                slices.refuse(reply, Transactions.NO_ROOM);
            }
        } else if (earlier.opened.principal() != claim.principal()) {
            answer(reply, ProducerState.of(Verdict.DENIED));
        } else if (earlier.opened.nonce() == request.nonce() || isRepeatedBump(earlier, claim)) {
            answer(reply, state(Verdict.DONE, earlier));
        } else if (isRunning && judge(earlier, claim) != Verdict.DONE) {
            answer(reply, ProducerState.of(Verdict.FENCED));
        } else if (!earlier.isSettled()) {
            reply.fail(Transactions.UNSETTLED);
        } else if (!isRunning && earlier.epoch() != request.replaces()) {
            reply.send(stale(earlier, earlier.openedNs));
        } else {
            if (earlier.open) {
                journal.abort(earlier, AbortCause.REOPENED);
            }
            open(bucket, earlier, request, reply);
        }
    }

    void check(CheckProducer request, Reply<ProducerState> reply) {
        withUsable(request, reply, (transactor, producer) -> {
            if (request.number() == transactor.number) {
                producer.beganNs = producer.beganIn == transactor.number ? producer.beganNs : loop.nowNs();
                producer.beganIn = transactor.number;
                if (!request.group().isEmpty()) {
                    producer.offsets.onAnnounced(request.group());
                } else if (producer.aborts > 0 && cluster.view().hasFormat(7) && !slices.isShortOfSpace()) {
                    noteAdded(transactor, request.partitions());
                }
            } else if (request.records()
                    && ((!producer.begun && !transactor.open)
                            || (producer.aborts > 0 && !request.partitions().isEmpty()))) {
                // It would hide from an abort that the last transaction was committed, and the other way round.
                // Or it would let a late batch in.
                reply.send(stale(transactor, transactor.endedNs));
                return;
            }
            ProducerState state = state(Verdict.DONE, transactor, ageNs(transactor.endedNs), null);
            if (!request.records()) {
                reply.send(state);
                return;
            } else if (!producer.begun) {
                journal.record(transactor, new TransactorChange.Begun(transactor.epoch()));
            }
            answer(reply, state);
        });
    }

    void openStream(OpenStream request, Reply<ProducerState> reply) {
        withUsable(request, reply, (transactor, producer) -> {
            if (!unpark(transactor, request.partition())) {
                abort(transactor, AbortCause.NO_MEMORY, reply);
                return;
            }
            KafkaProducer.Stream stream = producer.stream(request.partition());
            Opener opener = cluster.view().hasFormat(7) ? request.opener() : null;
            LateBatches.Finding finding = late.judge(transactor, request, opener);
            if (finding == LateBatches.Finding.STALE) {
                reply.send(state(
                        Verdict.STALE, transactor, opener == null ? 0 : Math.max(1, ageNs(producer.abortedNs)), null));
            } else if (finding == LateBatches.Finding.MIXED) {
                abort(transactor, AbortCause.LATE_REQUEST, reply);
            } else if (stream == null && !hasRoomForStream(transactor, request.partition())) {
                abort(transactor, AbortCause.NO_MEMORY, reply);
            } else {
                long sequence = late.nextSequence(stream, request, opener);
                KafkaProducer.Unproven unproven = finding == LateBatches.Finding.UNPROVEN
                        ? late.remembered(
                                Objects.requireNonNull(stream), Objects.requireNonNull(opener), transactor.number)
                        : null;
                stream = journal.openStream(transactor, request.partition(), sequence, unproven);
                transactions.touch(transactor);
                OpenedStream opened = new OpenedStream(stream.identity, sequence, stream.stagedIn(transactor.number));
                answer(reply, state(Verdict.DONE, transactor, 0, opened));
            }
        });
    }

    /** A deposed shard may name an old transaction, which then lacks the ticket. */
    void offerOffsets(OfferOffsets request, Reply<ProducerState> reply) {
        withUsable(request, reply, (transactor, producer) -> {
            long turn = Math.max(startNs, producer.offsets.changedNs());
            Offer offer = Objects.requireNonNullElse(request.offer(), new Offer("", 0, 0, false));
            boolean isYoung = request.offer() == null
                    ? request.number() == transactor.number
                    : offer.turn() != 0 && offer.turn() == turn;
            switch (producer.offsets.offer(
                    request.connection(), offer, isYoung, cluster.view().hasFormat(7), loop.nowNs())) {
                case STALE -> reply.send(state(Verdict.STALE, transactor, ageNs(turn), null, turn));
                case MIXED -> abort(transactor, AbortCause.LATE_REQUEST, reply);
                case TIMELY, UNPROVEN -> reply.send(state(Verdict.DONE, transactor));
            }
        });
    }

    void enlistOffsets(EnlistOffsets request, Reply<ProducerState> reply) {
        withUsable(request, reply, (transactor, producer) -> {
            if (request.number() != transactor.number
                    || (request.connection() != 0 && !producer.offsets.isFrom(request.connection(), request.group()))) {
                reply.send(state(Verdict.STALE, transactor));
            } else if (producer.tickets.size() == MAX_TICKETS
                    || (producer.groups.size() == TransactionMessages.MAX_GROUPS
                            && !producer.groups.contains(request.group()))) {
                abort(transactor, AbortCause.TOO_MANY_OFFSETS, reply);
            } else {
                journal.record(
                        transactor,
                        new TransactorChange.Enlisted(
                                transactor.epoch(),
                                request.group(),
                                request.ticket(),
                                producer.offsets.unproven(request.group())));
                answer(reply, state(Verdict.DONE, transactor));
            }
        });
    }

    void end(EndProducerTransaction request, Reply<ProducerState> reply) {
        Transactor transactor =
                buckets.get(request.bucket()).transactors.named(request.claim().name());
        Verdict verdict = judge(transactor, request.claim());
        if (transactor == null || verdict != Verdict.DONE) {
            answer(
                    reply,
                    ProducerState.of(
                            verdict == Verdict.UNKNOWN && request.commit() ? judgeForgotten(request) : verdict));
            return;
        }
        if (!transactor.open && transactor.aborted == null && !transactor.requireProducer().begun && !request.begun()) {
            answerLast(transactor, request, reply);
        } else if (request.number() != transactor.number) {
            reply.send(stale(transactor, beganNs(transactor)));
        } else if (!request.commit()) {
            transactions.touch(transactor);
            transactor.endedNs = loop.nowNs();
            transactor.requireProducer().abortedNs = loop.nowNs();
            transactor.requireProducer().offsets.onAborted(loop.nowNs());
            journal.abort(transactor, AbortCause.ASKED);
            journal.record(transactor, new TransactorChange.Resumed(transactor.epoch()));
            answerLast(transactor, request, reply);
        } else if (transactor.aborted != null) {
            answer(reply, state(Verdict.ABORTED, transactor));
        } else if (transactions.gate.admits(transactor, reply, () -> end(request, reply))) {
            transactions.touch(transactor);
            transactor.endedNs = loop.nowNs();
            journal.commit(transactor, List.copyOf(transactor.requireProducer().groups));
            answerLast(transactor, request, reply);
        }
    }

    /** A tool's list waits for no grant. */
    void list(ListProducers request, Reply<ProducerPage> reply) {
        String prefix = request.openWithPrefix();
        List<ListedProducer> found = new ArrayList<>();
        int number = request.bucket();
        int end = request.name().isEmpty() ? buckets.end() : number + 1;
        for (int size = 0; number < end && size < LISTED_AT_ONCE; number++) {
            for (Transactor transactor : buckets.get(number).transactors.all()) {
                if (transactor.producer != null
                        && (prefix.isEmpty()
                                || (transactor.open && transactor.opened.name().startsWith(prefix)))
                        && (request.name().isEmpty() || request.name().equals(transactor.opened.name()))) {
                    ListedProducer listed = describe(transactor, request.withStreams());
                    found.add(listed);
                    size += 1 + listed.streams().size();
                }
            }
        }
        ProducerPage page = new ProducerPage(found, number);
        if (prefix.isEmpty()) {
            reply.send(page);
        } else {
            slices.reply(reply, () -> page);
        }
    }

    /** A producer id lasts until its epochs are used up, or the history ends. Flink takes epoch 0 for an id that was never used. */
    private void open(Bucket bucket, @Nullable Transactor earlier, InitProducer request, Reply<ProducerState> reply) {
        Claim claim = request.claim();
        TransactorChange.ProducerEpoch had =
                earlier == null || journal.isOutdated(earlier) ? null : earlier.opened.producer();
        boolean goesOn = had != null && had.epoch() < Short.MAX_VALUE - 1;
        OpenTransactor asked =
                new OpenTransactor(claim.name(), request.nonce(), request.replaces(), request.timeoutMs());
        Transactor opened = journal.open(
                bucket,
                new OpenAs(claim.principal(), request.user(), asked),
                identity -> new TransactorChange.ProducerEpoch(
                        goesOn ? Objects.requireNonNull(had).producerId() : identity,
                        goesOn ? Objects.requireNonNull(had).epoch() + 1 : 0,
                        claim.producerId(),
                        claim.epoch()));
        opened.openedNs = loop.nowNs();
        opened.requireProducer().offsets.onNewEpoch();
        transactions.touch(opened);
        answer(reply, state(Verdict.DONE, opened));
    }

    private boolean isRepeatedBump(Transactor transactor, Claim claim) {
        TransactorChange.ProducerEpoch named = transactor.opened.producer();
        return named != null
                && !journal.isOutdated(transactor)
                && claim.producerId() != ProducerMessages.NO_PRODUCER
                && named.askedById() == claim.producerId()
                && named.askedInEpoch() == claim.epoch();
    }

    private Verdict judge(@Nullable Transactor transactor, Claim claim) {
        TransactorChange.ProducerEpoch named = transactor == null ? null : transactor.opened.producer();
        if (transactor != null && transactor.opened.principal() != claim.principal()) {
            return Verdict.DENIED;
        } else if (claim.producerId() < firstId) {
            return Verdict.FENCED;
        } else if (named == null || named.producerId() != claim.producerId()) {
            return Verdict.UNKNOWN;
        }
        return named.epoch() == claim.epoch() ? Verdict.DONE : Verdict.FENCED;
    }

    /** For the commit of a producer id of this history's range that its name no longer has. */
    private Verdict judgeForgotten(EndProducerTransaction request) {
        long id = request.claim().producerId();
        return Buckets.ofPublisher(id) == request.bucket() && buckets.publishers.hasIssued(id)
                ? buckets.get(request.bucket())
                        .transactors
                        .overruled
                        .judgeCommit(id, request.claim().epoch())
                : Verdict.UNKNOWN;
    }

    /** A partition that has no stream yet gets one. Without room it is left out. */
    private void noteAdded(Transactor transactor, List<String> partitions) {
        List<String> awaited = new ArrayList<>();
        for (String partition : partitions) {
            KafkaProducer.Stream stream = transactor.requireProducer().stream(partition);
            if (stream == null && hasRoomForStream(transactor, partition)) {
                stream = journal.openStream(
                        transactor,
                        partition,
                        Math.max(0, transactor.requireProducer().parked.sequence(partition)),
                        null);
            }
            if (stream != null && late.isUnused(stream) && stream.addedIn != transactor.number) {
                awaited.add(partition);
            }
        }
        if (!awaited.isEmpty()) {
            journal.record(transactor, new TransactorChange.PartitionsAdded(transactor.epoch(), awaited));
        }
    }

    /** A time by which the producer had begun the current transaction, and so had sent every end of the last. */
    private long beganNs(Transactor transactor) {
        KafkaProducer producer = transactor.requireProducer();
        if (producer.beganIn == transactor.number) {
            return producer.beganNs;
        }
        boolean isInherited = (transactor.open || producer.begun) && transactor.endedNs == Long.MIN_VALUE;
        return isInherited ? startNs : loop.nowNs();
    }

    private boolean hasRoomForStream(Transactor transactor, String partition) {
        TransactorTable table = buckets.get(transactor.id().bucket()).transactors;
        return transactions.room.parkStreamsUntil(
                () -> table.streams() < MAX_STREAMS_IN_BUCKET && journal.hasRoomForStream(transactor, partition),
                transactor);
    }

    /** Opens a stream again as it was, if it is parked. Returns false if there is no room for that. */
    private boolean unpark(Transactor transactor, String partition) {
        KafkaProducer producer = transactor.requireProducer();
        long sequence = producer.parked.sequence(partition);
        if (sequence == ParkedStreams.NONE || producer.stream(partition) != null) {
            return true;
        } else if (!hasRoomForStream(transactor, partition)) {
            return false;
        }
        journal.openStream(transactor, partition, sequence, null);
        return true;
    }

    private void withUsable(
            ProducerRequest<ProducerState> request,
            Reply<ProducerState> reply,
            BiConsumer<Transactor, KafkaProducer> action) {
        Transactor transactor =
                buckets.get(request.bucket()).transactors.named(request.claim().name());
        Verdict verdict = judge(transactor, request.claim());
        if (transactor == null || verdict != Verdict.DONE) {
            answer(reply, ProducerState.of(verdict));
        } else if (transactor.aborted != null) {
            answer(reply, state(Verdict.ABORTED, transactor));
        } else {
            action.accept(transactor, transactor.requireProducer());
        }
    }

    private void abort(Transactor transactor, AbortCause cause, Reply<ProducerState> reply) {
        journal.abort(transactor, cause);
        answer(reply, state(Verdict.ABORTED, transactor));
    }

    private void answerLast(Transactor transactor, EndProducerTransaction request, Reply<ProducerState> reply) {
        boolean committed = phaseOf(transactor) == Phase.COMMITTED;
        ProducerState state = state(request.commit() == committed ? Verdict.DONE : Verdict.CONFLICT, transactor);
        if (committed && request.awaitsGroups()) {
            transactions.settlements.settle(transactor, run -> reply.send(state), reply::fail);
        } else {
            transactions.settlements.settleIfNobodyDoes(transactor);
            answer(reply, state);
        }
    }

    private void answer(Reply<ProducerState> reply, ProducerState state) {
        slices.reply(reply, () -> state);
    }

    private static ProducerState state(Verdict verdict, Transactor transactor) {
        return state(verdict, transactor, 0, null);
    }

    private ProducerState stale(Transactor transactor, long sinceNs) {
        return state(Verdict.STALE, transactor, ageNs(sinceNs), null);
    }

    private long ageNs(long sinceNs) {
        return loop.nowNs() - Math.max(startNs, sinceNs);
    }

    private static ProducerState state(
            Verdict verdict, Transactor transactor, long ageNs, @Nullable OpenedStream stream) {
        return state(verdict, transactor, ageNs, stream, 0);
    }

    private static ProducerState state(
            Verdict verdict, Transactor transactor, long ageNs, @Nullable OpenedStream stream, long turn) {
        KafkaProducer producer = transactor.producer;
        return producer == null
                ? new ProducerState(
                        verdict, ProducerMessages.NO_PRODUCER, -1, transactor.id(), 0, ageNs, null, null, turn)
                : new ProducerState(
                        verdict,
                        producer.named.producerId(),
                        producer.named.epoch(),
                        transactor.id(),
                        producer.aborts,
                        ageNs,
                        transactor.aborted,
                        stream,
                        turn);
    }

    private static Phase phaseOf(Transactor transactor) {
        Transactor.LastCommit last = transactor.last;
        if (transactor.open) {
            return Phase.OPEN;
        } else if (transactor.aborted != null) {
            return Phase.ABORTED;
        } else if (last != null && last.id().next().equals(transactor.id())) {
            return Phase.COMMITTED;
        }
        return transactor.number == 0 ? Phase.NEW : Phase.ABORTED;
    }

    private ListedProducer describe(Transactor transactor, boolean withStreams) {
        KafkaProducer producer = transactor.requireProducer();
        List<ListedStream> streams = producer.streams().stream()
                .limit(withStreams ? Long.MAX_VALUE : 0)
                .map(each -> new ListedStream(
                        each.partition,
                        each.sequence(buckets.publishers),
                        transactor.open ? each.stagedIn(transactor.number) : 0))
                .toList();
        return new ListedProducer(
                new Claim(
                        transactor.opened.name(),
                        transactor.opened.principal(),
                        producer.named.producerId(),
                        producer.named.epoch()),
                phaseOf(transactor),
                transactor.opened.timeoutMs(),
                (int) TimeUnit.NANOSECONDS.toMillis(transactor.ageNs()),
                streams);
    }
}
