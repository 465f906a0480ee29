package io.weft.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Internals;
import io.weft.client.KafkaGroups;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.FencedOffsets;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.common.Software;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PrimaryNote;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.net.Reserve;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups that this listener coordinates, on the control loop. A group is taken over from the cluster when it is first
 * asked about, and let go when it belongs to another listener, has been fenced, or has long been empty. At its limit of
 * groups, or of memory, it lets empty groups go, and then tells clients to try later.
 */
public final class KafkaCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaCoordinator.class);
    private static final int MAX_GROUPS = 10_000;
    private static final int LEAST_SESSION_MS = 1_000;
    private static final int LONGEST_SESSION_MS = 1_800_000;
    /** Longer than an idle connection lasts, so that none which has committed outlives what is known of it. */
    private static final long IDLE_NS = 660_000_000_000L;

    private final Loop loop;
    private final Weft weft;
    private final Groups store;
    private final MemoryShare memory;
    private final Listeners listeners;
    private final HistoryGate history;
    private final MemberIds memberIds;
    private final long process;
    private final Map<String, ClassicGroup> groups = new HashMap<>();
    private final Map<String, CompletableFuture<Void>> loading = new HashMap<>();

    /** A request that was sent before a group was deleted must not bring it back. */
    private final GroupTimes deleted = new GroupTimes();

    /** What orders a group's commits goes when it is let go. If it is absent afterwards, others have deleted it. */
    private final GroupTimes letGo = new GroupTimes();

    /** For each held group, the user that had it loaded. */
    private final Map<String, Long> users = new HashMap<>();

    private List<Node> seenListeners = List.of();

    public KafkaCoordinator(
            Loop loop, Weft weft, Groups store, Listeners listeners, HistoryGate history, MemoryShare memory) {
        this.history = history;
        this.memberIds = new MemberIds(history);
        this.memory = memory;
        this.loop = loop;
        this.weft = weft;
        this.store = store;
        this.listeners = listeners;
        this.process = loop.random().nextLong();
        loop.execute(() -> loop.every(Times.TICK_NS, this::tick));
    }

    public CompletableFuture<JoinGroupResponseData> join(Caller caller, JoinGroupRequestData request) {
        memberIds.check(request.memberId(), Errors.INCONSISTENT_CLUSTER_ID);
        PrimaryNote primary = history.primary();
        if (primary != null) {
            LOG.warn(
                    "A Kafka group was refused: {}",
                    Pairing.refusal(primary.addresses()).message());
            throw Errors.POLICY_VIOLATION.exception();
        }
        int sessionMs = request.sessionTimeoutMs();
        if (sessionMs < LEAST_SESSION_MS || sessionMs > LONGEST_SESSION_MS) {
            throw Errors.INVALID_SESSION_TIMEOUT.exception();
        }
        ClassicMember.Terms terms = new ClassicMember.Terms(
                Objects.requireNonNullElse(request.groupInstanceId(), ""),
                caller.clientId(),
                caller.host(),
                sessionMs,
                request.rebalanceTimeoutMs() > 0 ? request.rebalanceTimeoutMs() : sessionMs,
                request.protocols().stream()
                        .map(offered -> new ClassicMember.Protocol(offered.name(), offered.metadata()))
                        .toList());
        Function<ClassicGroup, CompletableFuture<JoinGroupResponseData>> join = group -> {
            reserve(caller, terms.bytes(), request.memberId().isEmpty(), request.groupId());
            return group.join(caller, request, terms, memberIds);
        };
        // An id from a deposed coordinator could look older than the one that it replaces.
        boolean newRun = request.memberId().isEmpty() && !terms.instanceId().isEmpty();
        return with(caller.staying(), request.groupId(), true, newRun ? group -> ifStillHeld(group, join) : join);
    }

    public CompletableFuture<SyncGroupResponseData> sync(Caller caller, SyncGroupRequestData request) {
        checkMember(request.memberId());
        return with(caller, request.groupId(), false, group -> {
            reserve(
                    caller,
                    request.assignments().stream()
                            .mapToLong(each -> each.assignment().length)
                            .sum(),
                    false,
                    request.groupId());
            return group.sync(caller, request);
        });
    }

    public CompletableFuture<HeartbeatResponseData> heartbeat(Caller caller, HeartbeatRequestData request) {
        checkMember(request.memberId());
        return with(caller, request.groupId(), false, group -> completedFuture(group.heartbeat(request)));
    }

    public CompletableFuture<LeaveGroupResponseData> leave(Caller caller, LeaveGroupRequestData request) {
        return with(caller, request.groupId(), false, group -> {
            LeaveGroupResponseData response = new LeaveGroupResponseData();
            if (caller.version() < 3) {
                response.setErrorCode(
                        group.leave(caller, request.memberId(), null).code());
            }
            for (MemberIdentity member : request.members()) {
                response.members()
                        .add(new MemberResponse()
                                .setMemberId(member.memberId())
                                .setGroupInstanceId(member.groupInstanceId())
                                .setErrorCode(group.leave(caller, member.memberId(), member.groupInstanceId())
                                        .code()));
            }
            // Whoever has seen the last member go may delete the group at once.
            return group.isEmpty() ? group.flush().thenApply(stored -> response) : completedFuture(response);
        });
    }

    /** A cluster that only serves readers has no members. Only this error makes every client give up its partitions at once. */
    private void checkMember(String memberId) {
        if (history.primary() != null) {
            throw Errors.UNKNOWN_MEMBER_ID.exception();
        }
        checkHistory(memberId);
    }

    /** Sends a member of another history back to join, where it fails. */
    private void checkHistory(String memberId) {
        checkHistory(memberId, Errors.REBALANCE_IN_PROGRESS);
    }

    void checkHistory(String memberId, Errors refusal) {
        memberIds.check(memberId, refusal);
    }

    /** Reads a group for a caller, without taking it. */
    static CompletableFuture<Optional<GroupInfo>> read(Groups store, Caller caller, String name) {
        return completedFuture(name)
                .thenRun(() -> check(caller, name))
                .thenCompose(ok -> FencedOffsets.read(store, name));
    }

    /** Refuses a name that the caller may not use. */
    public static void check(Caller caller, String name) {
        if (!GroupMessages.isValidName(name) || GroupMessages.isReserved(name)) {
            throw Errors.INVALID_GROUP_ID.exception();
        } else if (!caller.principal().may(Right.GROUP, name)) {
            throw Errors.GROUP_AUTHORIZATION_FAILED.exception();
        }
    }

    /**
     * Does something with a group once it is held here. The result fails only with Kafka's exceptions, and with {@code
     * UNKNOWN_MEMBER_ID} if there is no such group. Cancelling it cancels the work's future.
     */
    <T> CompletableFuture<T> with(
            Caller caller, String name, boolean create, Function<ClassicGroup, CompletableFuture<T>> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        completedFuture(name)
                .thenCompose(ignored -> load(caller, name, create))
                .thenCompose(loaded -> {
                    ClassicGroup group = groups.get(name);
                    if (group == null) {
                        throw (create ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.UNKNOWN_MEMBER_ID).exception();
                    }
                    CompletableFuture<T> started = work.apply(group);
                    result.whenComplete((value, thrown) -> started.cancel(false));
                    return started;
                })
                .exceptionallyCompose(thrown -> confirmed(name, thrown))
                .whenComplete((value, thrown) -> {
                    if (thrown == null) {
                        result.complete(value);
                    } else if (!result.isDone()) {
                        result.completeExceptionally(error(thrown).exception());
                    }
                });
        return result;
    }

    /** Does the work once the cluster has said that the group is still held here. Cancelling the result cancels the work. */
    private static <T> CompletableFuture<T> ifStillHeld(
            ClassicGroup group, Function<ClassicGroup, CompletableFuture<T>> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Futures.pipe(
                group.flush().thenCompose(held -> {
                    if (group.isDeposed() || result.isDone()) {
                        throw Errors.NOT_COORDINATOR.exception();
                    }
                    CompletableFuture<T> started = work.apply(group);
                    result.whenComplete((value, thrown) -> started.cancel(false));
                    return started;
                }),
                result);
        return result;
    }

    /** A fence ends a consumer, and a coordinator that was deposed unawares does not know its instance's latest id. */
    private <T> CompletableFuture<T> confirmed(String name, Throwable thrown) {
        ClassicGroup group = groups.get(name);
        return group != null && Futures.cause(thrown) instanceof FencedInstanceIdException
                ? ifStillHeld(group, held -> failedFuture(thrown))
                : failedFuture(thrown);
    }

    void onDeleted(String name) {
        deleted.add(name);
    }

    boolean mayPrecedeDeletion(Caller caller, String name) {
        return deleted.mayFollow(caller, name);
    }

    boolean coordinates(String name) {
        return listeners.coordinates(name);
    }

    @Nullable
    ClassicGroup held(String name) {
        return groups.get(name);
    }

    static Errors error(Throwable thrown) {
        Throwable cause = Futures.cause(thrown);
        if (!(cause instanceof WeftException refusal)) {
            return Errors.forException(cause);
        } else if (Futures.is(refusal, Failure.Code.FULL) || Futures.is(refusal, Failure.Code.INVALID)) {
            LOG.warn("A Kafka group was refused: {}", refusal.getMessage());
            return Errors.INVALID_COMMIT_OFFSET_SIZE;
        } else if (Pairing.isRefusal(String.valueOf(refusal.getMessage()))) {
            LOG.warn("A Kafka group must wait: {}", refusal.getMessage());
        }
        return refusal.code() == Failure.Code.FENCED ? Errors.NOT_COORDINATOR : Errors.COORDINATOR_NOT_AVAILABLE;
    }

    private CompletableFuture<Void> load(Caller caller, String name, boolean create) {
        check(caller, name);
        ClassicGroup group = groups.get(name);
        if (!listeners.coordinates(name)) {
            throw Errors.NOT_COORDINATOR.exception();
        } else if (create && deleted.mayFollow(caller, name)) {
            throw caller.refuseAsLate();
        } else if (group != null && !group.isDeposed()) {
            return completedFuture(null);
        } else if (loading.containsKey(name)) {
            return loading.get(name);
        }
        groups.remove(name);
        if (!makeRoom(() -> fits(caller, 1, groups.size() + loading.size(), MAX_GROUPS, any -> 1), name)) {
            throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
        }
        reserve(caller, ClassicGroup.OBJECT_BYTES, create, name);
        CompletableFuture<Void> loaded = new CompletableFuture<>();
        loading.put(name, loaded);
        Futures.pipe(takeOver(caller, name, create).whenComplete((done, thrown) -> loading.remove(name)), loaded);
        return loaded;
    }

    /** Counts bytes until the next tick has counted the groups again. Newcomers leave a quarter for rebalances. */
    private void reserve(Caller caller, long bytes, boolean newcomer, String group) {
        long mostBytes = memory.limitBytes() / 4 * (newcomer ? 3 : 4);
        if (bytes > 0
                && !makeRoom(() -> fits(caller, bytes, memory.usedBytes(), mostBytes, ClassicGroup::bytes), group)) {
            memory.noteShortage();
            throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
        }
        memory.take(bytes);
    }

    /** Whether a caller may have more of a limit. What its user has is counted only when that decides. */
    private boolean fits(Caller caller, long wanted, long used, long limit, ToLongFunction<ClassicGroup> size) {
        boolean limited = !caller.principal().mayAll(Right.ADMIN);
        if (new Reserve.Claim(limited, used, wanted).fits(used, limit)) {
            return true;
        }
        long owned = groups.entrySet().stream()
                .filter(entry -> Objects.equals(
                        users.get(entry.getKey()), caller.principal().id()))
                .mapToLong(entry -> size.applyAsLong(entry.getValue()))
                .sum();
        return new Reserve.Claim(limited, owned, wanted).fits(used, limit);
    }

    /** Lets other groups go that have no members, the longest unused first. The cluster has all their state. */
    private boolean makeRoom(BooleanSupplier hasRoom, String forGroup) {
        if (!hasRoom.getAsBoolean()) {
            Iterator<String> idle = groups.entrySet().stream()
                    .filter(entry ->
                            entry.getValue().isEmpty() && !entry.getKey().equals(forGroup))
                    .sorted(Comparator.comparingLong(entry -> entry.getValue().usedNs()))
                    .map(Map.Entry::getKey)
                    .toList()
                    .iterator();
            while (idle.hasNext() && !hasRoom.getAsBoolean()) {
                ClassicGroup group = Objects.requireNonNull(groups.remove(idle.next()));
                group.depose();
                memory.giveBack(Math.min(group.bytes(), memory.usedBytes()));
            }
        }
        return hasRoom.getAsBoolean();
    }

    private CompletableFuture<Void> takeOver(Caller caller, String name, boolean create) {
        return FencedOffsets.read(store, name).thenCompose(seen -> {
            if (seen.filter(KafkaCoordinator::isWeftsOwn).isPresent() && create) {
                LOG.warn(
                        "Kafka's clients were refused group {}, which Weft's readers use: give them another name",
                        name);
                throw Errors.INVALID_GROUP_ID.exception();
            } else if (seen.isEmpty() && create && mayHaveBeenDeletedUnseen(caller, name)) {
                throw caller.refuseAsLate();
            }
            return seen.filter(info -> !isWeftsOwn(info)).isEmpty() && !create
                    ? completedFuture(null)
                    : FencedOffsets.take(Internals.forUser(store, caller.principal()), name, listeners.selfId())
                            .thenAccept(taken -> hold(caller, name, taken));
        });
    }

    /** A move makes that only a guess, so it counts only against Java's client, which repeats any refused call. */
    private boolean mayHaveBeenDeletedUnseen(Caller caller, String name) {
        return letGo.mayFollow(caller, name)
                || (caller.software() == Software.JAVA
                        && caller.silentSinceNs().stream()
                                .anyMatch(sinceNs -> listeners.wasElsewhereSince(name, sinceNs)));
    }

    /** Its position would hide the lag of Kafka's consumers, so the shard takes no listener's write to it. */
    static boolean isWeftsOwn(GroupInfo group) {
        return group.position().isPresent()
                && !group.offsets().containsKey(KafkaGroups.IDLE)
                && !group.offsets().containsKey(GroupRoster.NAME);
    }

    private void hold(Caller caller, String name, FencedOffsets.Taken taken) {
        if (!listeners.coordinates(name)) {
            throw Errors.NOT_COORDINATOR.exception();
        }
        // Its size shows only now, so one group at most passes the limit.
        reserve(caller, ClassicGroup.OBJECT_BYTES, false, name);
        ClassicGroup group = new ClassicGroup(loop, process, listeners, taken, new OrphanedTasks(weft, name));
        group.deposed.thenRun(() -> letGo.add(name));
        groups.put(name, group);
        users.put(name, caller.principal().id());
        memory.take(group.bytes() - ClassicGroup.OBJECT_BYTES);
    }

    private void tick() {
        List<Node> now = listeners.all();
        boolean moved = !now.equals(seenListeners);
        seenListeners = now;
        for (Map.Entry<String, ClassicGroup> entry : List.copyOf(groups.entrySet())) {
            ClassicGroup group = entry.getValue();
            boolean idle = group.isEmpty() && loop.nowNs() - group.usedNs() > IDLE_NS;
            if (group.isDeposed()
                    || idle
                    || history.primary() != null
                    || (moved && !listeners.coordinates(entry.getKey()))) {
                groups.remove(entry.getKey());
                group.depose();
            } else {
                group.tick();
            }
        }
        users.keySet().retainAll(groups.keySet());
        memory.take(groups.values().stream().mapToLong(ClassicGroup::bytes).sum() - memory.usedBytes());
    }
}
