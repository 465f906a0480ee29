package io.weft.client;

import io.weft.client.context.Call;
import io.weft.client.publish.HandOff;
import io.weft.client.publish.KeyedBatch;
import io.weft.client.publish.KeyedSender;
import io.weft.client.publish.PublishLoop;
import io.weft.client.read.ReadLoop;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.index.IndexMessages.AskBounds;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.KeyedBatches;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages.DescribeTopics;
import io.weft.protocol.wire.Failure;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's calls of {@link Weft#publishIf}, on one loop. Shards know only recent keys and no calls, so the rest is found in the log.
 * It keeps these true:
 *
 * <ul>
 *   <li>No condition is sent that lies past the log's end. So one that has failed fails for good, and at most one copy is ordered.
 *   <li>A condition is raised only over positions that hold no message of its key.
 *   <li>A conflict is reported only if every copy has been turned away, or the log shows that none was ordered.
 *   <li>A conflict is never with a message of a topic that was deleted before the call began.
 * </ul>
 */
final class ConditionalCalls {
    private static final int BUFFER_BYTES = 32 << 20;
    private static final int CALL_BYTES = 768;
    private static final long FIRST_PATIENCE_NS = 5 * Times.FAST_TICK_NS;

    /** So many waiting calls ask their shard again in a tick, and for each of those that it decides. */
    private static final int REPEATS = 8;

    private final Weft weft;
    private final PublishLoop publishing;
    private final ReadLoop reading;
    private final Loop loop;
    private final Semaphore room = new Semaphore(BUFFER_BYTES, true);
    private final RecentPosition end;

    /** By topic: the position below which it has no message. */
    private final Map<String, RecentPosition> origins = new HashMap<>();

    private final HandOff<Runnable> fromCallers;
    private final KeySearches searches;
    private final Set<OpenCall> open = new LinkedHashSet<>();

    /** Those that search below their shard's floor, and have no copy under way. The next to ask again comes first. */
    private final Set<OpenCall> waiting = new LinkedHashSet<>();

    private @Nullable KeyedSender sender;
    private @Nullable Runnable onDrained;
    private volatile boolean used;
    private boolean ticking;
    private boolean closed;

    ConditionalCalls(Weft weft, PublishLoop publishing, ReadLoop reading) {
        this.weft = weft;
        this.publishing = publishing;
        this.reading = reading;
        this.loop = publishing.loop();
        this.fromCallers = publishing.newHandOff(Runnable::run);
        this.searches = new KeySearches(weft, loop);
        this.end = new RecentPosition(
                loop,
                (onEnd, onFailure) ->
                        reading.askIndex(new AskBounds(), bounds -> onEnd.accept(bounds.end()), onFailure));
    }

    /** From any thread. It waits while the buffer is full. */
    CompletableFuture<Decision> start(ConditionalBatch batch) {
        int bytes = batch.bytes() + batch.key.length + CALL_BYTES;
        reserve(bytes);
        try {
            OpenCall call = new OpenCall(batch, bytes);
            used = true;
            fromCallers.add(call::begin);
            return call.result;
        } catch (RuntimeException | Error e) {
            room.release(bytes);
            throw e;
        }
    }

    /** From any thread: runs a task once every call has its outcome. */
    void close(Runnable then) {
        if (!used) {
            loop.execute(() -> closed = true);
            then.run();
            return;
        }
        fromCallers.add(() -> {
            closed = true;
            onDrained = then;
            closeIfDrained();
        });
    }

    private void reserve(int bytes) {
        try {
            if (!room.tryAcquire(bytes)) {
                weft.checkMayBlock();
                room.acquire(bytes);
            }
        } catch (InterruptedException e) {
            throw Weft.interrupted();
        }
    }

    private void closeIfDrained() {
        Runnable then = onDrained;
        if (then != null && open.isEmpty()) {
            onDrained = null;
            // The last outcome may have come from a link that is still reading its frame.
            loop.execute(() -> {
                searches.dropUnwanted();
                sender().close();
                then.run();
            });
        }
    }

    private KeyedSender sender() {
        if (sender == null) {
            sender = publishing.newKeyedSender();
            publishing.context().onHistoryEnded(cause -> List.copyOf(open).forEach(call -> call.fail(cause)));
        }
        return sender;
    }

    private void keepTicking() {
        if (!ticking && !open.isEmpty()) {
            ticking = true;
            loop.schedule(Times.FAST_TICK_NS, this::onTick);
        }
    }

    private void onTick() {
        long nowNs = loop.nowNs();
        ticking = false;
        open.stream()
                .filter(call -> nowNs - call.startNs >= call.timeoutNs)
                .toList()
                .forEach(OpenCall::timeOut);
        open.stream().filter(call -> call.refusal != null).toList().forEach(OpenCall::endIfRefused);
        askAgain();
        sender().onTick(nowNs);
        searches.dropUnwanted();
        keepTicking();
    }

    /**
     * A new owner loads its keys, and may be done before the searches are. Each repeat costs as much as a publish, which slows that
     * loading. So only a few calls ask, and the rest follow as those are decided.
     */
    private void askAgain() {
        long nowNs = loop.nowNs();
        waiting.stream()
                .limit(REPEATS)
                .takeWhile(call -> nowNs - call.startNs >= FIRST_PATIENCE_NS)
                .toList()
                .forEach(call -> call.send(call.unchangedSince));
    }

    private Call<Long> originOf(String name) {
        return (onOrigin, onFailure) -> reading.askFront(
                new DescribeTopics(List.of(name), false),
                described -> {
                    Topic topic = described.topics().isEmpty()
                            ? null
                            : described.topics().get(0);
                    if (topic == null || topic.isDeleted()) {
                        onFailure.accept(KeyedBatches.noTopic(name));
                    } else if (!topic.settings().conditional()) {
                        onFailure.accept(KeyedBatches.notConditional(name));
                    } else {
                        onOrigin.accept(topic.origin());
                    }
                },
                onFailure);
    }

    /** One call. Once it has ended it does nothing more. */
    private final class OpenCall implements KeyedBatch.Listener {
        final CompletableFuture<Decision> result = new CompletableFuture<>();
        final long startNs = loop.nowNs();
        final long timeoutNs;
        private final String topic;
        private final byte[] key;
        private final int reservedBytes;
        private final long deletedEnd;
        private final KeyedBatch batch;
        private long unchangedSince;

        /** No copy of it lies below this position. */
        private long sentAfter;

        /** Where the log ended shortly before that. */
        private long recentFrom;

        /** Whether it is searching below its shard's floor. */
        private boolean belowFloor;

        /** Why it fails, once its copies have been answered or have had their time. */
        private @Nullable Failure refusal;

        private long refusedNs;
        private boolean ended;

        OpenCall(ConditionalBatch messages, int reservedBytes) {
            this.topic = messages.topic;
            this.key = messages.key.clone();
            this.unchangedSince = messages.unchangedSince;
            this.timeoutNs = messages.timeoutNs;
            this.deletedEnd = messages.deletedEnd;
            this.reservedBytes = reservedBytes;
            int routing = Routing.ofKey(key);
            this.batch = new KeyedBatch(messages.encode(loop, routing), routing, startNs, this);
            batch.tag(messages.tag);
        }

        void begin() {
            open.add(this);
            keepTicking();
            if (closed) {
                fail(new Failure(Failure.Code.INVALID, "this Weft has been closed"));
            } else {
                prepare();
            }
        }

        private RecentPosition origin() {
            return origins.computeIfAbsent(topic, name -> new RecentPosition(loop, originOf(name)));
        }

        private void prepare() {
            RecentPosition origin = origin();
            origin.await(
                    0, () -> end.await(unchangedSince, () -> sendFirst(origin.get()), this::onUnprepared), failure -> {
                        origins.remove(topic, origin);
                        onUnprepared(failure);
                    });
        }

        private void onUnprepared(Failure cause) {
            retryOrFail(cause, this::prepare);
        }

        private void sendFirst(long origin) {
            sentAfter = end.get();
            recentFrom = end.lately();
            if (unchangedSince > sentAfter) {
                fail(new Failure(
                        Failure.Code.INVALID,
                        "position " + unchangedSince + " is past the end of the log: use one up to " + sentAfter));
            } else {
                sendPast(origin);
            }
        }

        private void sendPast(long origin) {
            if (origin > Math.max(unchangedSince, deletedEnd)) {
                refuse(new Failure(Failure.Code.FENCED, "the topic " + topic + " has been created again"));
            } else {
                send(origin);
            }
        }

        /** The key has no message from the condition so far up to the given position. */
        private void send(long position) {
            if (!ended) {
                unchangedSince = Math.max(unchangedSince, position);
                waiting.remove(this);
                sender().withdraw(batch);
                sender().send(batch, unchangedSince);
            }
        }

        @Override
        public void onOrdered(long position, int messages) {
            end.learn(position + messages);
            decide(new Decision(false, position));
        }

        @Override
        public void onBelowFloor(long floor) {
            if (refusal != null) {
                endIfRefused();
                return;
            }
            waiting.add(this);
            if (!belowFloor) {
                belowFloor = true;
                // The further it looks, the longer the floor takes to pass it again.
                long to = Math.max(floor, end.get());
                long from = unchangedSince;
                search(
                        KeyQuery.ANY_SEQUENCE,
                        from,
                        to,
                        last -> {
                            endSearchBelowFloor();
                            last.ifPresentOrElse(this::onConflict, () -> send(to));
                        },
                        () -> {
                            endSearchBelowFloor();
                            unlessCreatedAfter(from, () -> refuse(tooOld(from)));
                        });
            }
        }

        private void refuse(Failure cause) {
            refusal = cause;
            refusedNs = loop.nowNs();
            waiting.remove(this);
            endIfRefused();
        }

        void endIfRefused() {
            if (refusal != null && (!batch.mayBeOrdered() || loop.nowNs() - refusedNs > Times.REQUEST_NS)) {
                fail(refusal);
            }
        }

        private void endSearchBelowFloor() {
            belowFloor = false;
            waiting.remove(this);
        }

        @Override
        public void onConflict(long last) {
            Runnable report = () -> unlessCreatedAfter(last, () -> decide(new Decision(true, last)));
            if (batch.mayBeOrdered()) {
                search(
                        batch.sequence(),
                        sentAfter,
                        last + 1,
                        own -> own.ifPresentOrElse(position -> decide(new Decision(false, position)), report),
                        () -> fail(tooOld(sentAfter)));
            } else {
                report.run();
            }
        }

        /** Shards know nothing of deletions. If what stands in the way is an earlier topic's, the batch is sent again, from past that. */
        private void unlessCreatedAfter(long position, Runnable refuse) {
            RecentPosition origin = origin();
            origin.awaitNewerThan(
                    startNs,
                    () -> {
                        if (origin.get() > position) {
                            sendPast(origin.get());
                        } else {
                            refuse.run();
                        }
                    },
                    cause -> retryOrFail(cause, () -> unlessCreatedAfter(position, refuse)));
        }

        @Override
        public void onFailed(Failure cause, boolean lost, int messages) {
            if (finish()) {
                result.completeExceptionally(PublishException.of(cause, lost));
            }
        }

        void timeOut() {
            fail(new Failure(
                    Failure.Code.UNAVAILABLE,
                    "the condition was not decided within " + timeoutNs / 1_000_000
                            + " ms: check `weft status`, then read the key and try again"));
        }

        void fail(Failure cause) {
            onFailed(cause, !batch.mayBeOrdered(), 0);
        }

        private void search(long sequence, long from, long to, Consumer<OptionalLong> onFound, Runnable onGone) {
            if (from >= to) {
                onFound.accept(OptionalLong.empty());
                return;
            }
            searches.add(new KeyQuery(
                    topic,
                    key,
                    sequence,
                    from,
                    to,
                    () -> !ended,
                    onFound,
                    cause -> {
                        if (cause.code() == Failure.Code.TRIMMED) {
                            onGone.run();
                        } else {
                            retryOrFail(cause, () -> search(sequence, from, to, onFound, onGone));
                        }
                    },
                    from >= recentFrom));
        }

        private static Failure tooOld(long position) {
            return new Failure(
                    Failure.Code.TRIMMED,
                    "the condition is too old, since messages from position " + position
                            + " on are gone: read the key, and name the position at which that read ended");
        }

        private void retryOrFail(Failure cause, Runnable step) {
            if (cause.isPassing() && !ended) {
                loop.schedule(Times.FAST_TICK_NS, step);
            } else {
                fail(cause);
            }
        }

        private void decide(Decision decision) {
            if (finish()) {
                result.complete(decision);
            }
        }

        /** Returns false if it had ended already. */
        private boolean finish() {
            if (ended) {
                return false;
            }
            ended = true;
            open.remove(this);
            if (belowFloor && !waiting.remove(this)) {
                askAgain();
            }
            sender().forget(batch);
            batch.release();
            room.release(reservedBytes);
            closeIfDrained();
            return true;
        }
    }
}
