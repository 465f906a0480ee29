package io.weft.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.FencedOffsets;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Listeners;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One Kafka group under the classic protocol: its members, its generation and its rebalance.
 *
 * <p>A commit is stored only if its member and generation are current, and under this coordinator's fence. A generation's
 * assignments are handed out only after its roster is stored behind every commit accepted before. So a partition's new owner reads the last
 * offset that its old owner will ever store, or {@linkplain HandOver waits} for its transaction, and a deposed coordinator can neither commit nor assign.
 *
 * <p>The oldest member leads. Refusals are thrown as Kafka's exceptions. At its limits it refuses new members.
 */
final class ClassicGroup {
    static final int OBJECT_BYTES = 2 << 10;

    /** Lets members that start together share one rebalance. */
    private static final long FIRST_WAIT_NS = 500_000_000;

    private enum State {
        EMPTY("Empty"),
        JOINING("PreparingRebalance"),
        SYNCING("CompletingRebalance"),
        STABLE("Stable");

        final String kafkaName;

        State(String kafkaName) {
            this.kafkaName = kafkaName;
        }
    }

    final CompletableFuture<Void> deposed = new CompletableFuture<>();
    private final Loop loop;
    private final Listeners listeners;
    private final FencedOffsets register;
    private final Idleness idleness;
    private final CommitOrder order;
    private final ClassicMembers members;
    private final HandOver handOver;
    private State state;
    private String protocolType;
    private String protocol;
    private int generation;
    private long phaseStartNs;
    private long notBeforeNs;
    private long usedNs;
    private boolean assigned;

    ClassicGroup(Loop loop, long process, Listeners listeners, FencedOffsets.Taken taken, OrphanedTasks orphans) {
        this.loop = loop;
        this.listeners = listeners;
        this.register = taken.register();
        this.order = new CommitOrder(process, listeners::outdatedByNs, taken.offsets());
        this.idleness = new Idleness(taken.offsets());
        Offset stored = taken.offsets().getOrDefault(GroupRoster.NAME, new Offset(0, ""));
        GroupRoster roster = GroupRoster.of(stored);
        handOver = new HandOver(register, taken.offsets(), roster, orphans);
        generation = (int) stored.offset();
        members = new ClassicMembers(generation);
        protocolType = roster.protocolType();
        protocol = roster.protocol();
        usedNs = loop.nowNs();
        for (GroupRoster.Seat seat : roster.seats()) {
            ClassicMember member = new ClassicMember(seat.id(), seat.terms(), usedNs);
            member.assignment = seat.assignment();
            member.introduced = true;
            member.resumed = true;
            members.add(member);
        }
        state = members.isEmpty() ? State.EMPTY : protocol.isEmpty() ? State.JOINING : State.STABLE;
        phaseStartNs = usedNs;
        notBeforeNs = usedNs;
        if (!roster.shown().equals(KafkaGroups.members(taken.offsets()))) {
            write(roster.toOffsets(generation));
        }
    }

    CompletableFuture<JoinGroupResponseData> join(
            Caller caller, JoinGroupRequestData request, ClassicMember.Terms terms, MemberIds ids) {
        ClassicMember member =
                request.memberId().isEmpty() ? null : members.named(request.memberId(), request.groupInstanceId());
        ClassicMember replaced = member == null ? members.instance(request.groupInstanceId()) : member;
        members.admit(protocolType, request.protocolType(), terms, replaced);
        if (member == null) {
            if (replaced != null) {
                checkFollows(caller, replaced);
                members.remove(replaced);
                replaced.refuse(Errors.FENCED_INSTANCE_ID);
            }
            member = new ClassicMember(ids.next(generation), terms, loop.nowNs());
            member.sinceNs = caller.connectedNs();
            member.newcomerOf = caller.principal().id();
            member.predecessor = replaced == null ? "" : replaced.id;
            members.add(member);
        }
        member.refuse(Errors.REBALANCE_IN_PROGRESS);
        member.terms = terms;
        protocolType = request.protocolType();
        CompletableFuture<JoinGroupResponseData> joined = new CompletableFuture<>();
        member.joining = joined;
        rebalance();
        return joined;
    }

    CompletableFuture<SyncGroupResponseData> sync(Caller caller, SyncGroupRequestData request) {
        ClassicMember member = current(request.memberId(), request.groupInstanceId(), request.generationId());
        if (state == State.JOINING) {
            throw Errors.REBALANCE_IN_PROGRESS.exception();
        }
        member.refuseSync(Errors.REBALANCE_IN_PROGRESS);
        CompletableFuture<SyncGroupResponseData> synced = new CompletableFuture<>();
        member.syncing = synced;
        member.waitsByItself = HandOver.waitsByItself(caller, protocol);
        if (state == State.STABLE) {
            answerSync(member);
        } else if (member == leader() && !assigned) {
            assign(request.assignments());
        }
        return synced;
    }

    HeartbeatResponseData heartbeat(HeartbeatRequestData request) {
        current(request.memberId(), request.groupInstanceId(), request.generationId());
        return new HeartbeatResponseData()
                .setErrorCode((state == State.JOINING ? Errors.REBALANCE_IN_PROGRESS : Errors.NONE).code());
    }

    Errors leave(Caller caller, String memberId, @Nullable String instanceId) {
        ClassicMember named = memberId.isEmpty() ? members.instance(instanceId) : null;
        if (named != null) {
            checkFollows(caller, named);
        }
        try {
            remove(List.of(named == null ? members.named(memberId, instanceId) : named));
            return Errors.NONE;
        } catch (ApiException e) {
            return Errors.forException(e);
        }
    }

    /** Someone who is no member may commit only while there are none. */
    CompletableFuture<Void> commit(Caller caller, OffsetCommitRequestData request, Map<String, Offset> offsets) {
        if (request.generationIdOrMemberEpoch() >= 0 || state != State.EMPTY) {
            current(request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
        }
        if (state == State.SYNCING) {
            throw Errors.REBALANCE_IN_PROGRESS.exception();
        }
        idleness.onCommit(request.retentionTimeMs());
        return store(caller, offsets);
    }

    /** Offsets in a transaction need name no member. A request that is no longer awaited may have been overtaken by its repeat. */
    CompletableFuture<Void> hold(
            Caller caller,
            OffsetCommitRequestData request,
            TransactionId transaction,
            long ticket,
            Map<String, Offset> offsets) {
        if (request.generationIdOrMemberEpoch() >= 0 || !request.memberId().isEmpty()) {
            current(request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
        }
        if (state == State.SYNCING || !caller.isAwaited().getAsBoolean()) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        }
        idleness.onHold(offsets);
        handOver.onHold();
        order.onHeld(offsets, caller.connectedNs());
        Principal user = caller.principal();
        return used(register.hold(transaction, user.id(), ticket, KafkaGroups.withReadScope(offsets, user.readScope())))
                .exceptionallyCompose(TransactionalOffsets::refusal);
    }

    /** Sets or removes offsets, unless the request may have been sent before a later one for them. */
    CompletableFuture<Void> store(Caller caller, Map<String, Offset> offsets) {
        if ((isEmpty() && order.mayPrecedeLastGeneration(offsets.keySet(), caller))
                || order.mayPrecedeTransaction(offsets.keySet(), caller)
                || !order.admit(offsets, caller.connectedNs())) {
            throw caller.refuseAsLate();
        }
        return write(KafkaGroups.withReadScope(offsets, caller.principal().readScope()))
                .whenComplete((done, thrown) -> {
                    if (thrown != null
                            && (Futures.is(thrown, Failure.Code.FULL) || Futures.is(thrown, Failure.Code.INVALID))) {
                        order.onRefused(offsets.keySet());
                    }
                })
                .copy(); // The caller may cancel it.
    }

    CompletableFuture<Void> removeOffsets(Caller caller, Map<String, Offset> removals) {
        if (order.mayPrecedeLastCommit(caller)) {
            throw caller.refuseAsLate();
        }
        return store(caller, removals);
    }

    boolean hasOffset(String name) {
        return order.has(name);
    }

    /** Refuses to say if there are members whose subscriptions cannot be read, as Kafka does. */
    Set<String> subscribedTopics() {
        if (!isEmpty() && !protocolType.equals(ConsumerProtocol.PROTOCOL_TYPE)) {
            throw Errors.NON_EMPTY_GROUP.exception();
        }
        return members.all().stream().flatMap(ClassicMember::subscribedTopics).collect(Collectors.toSet());
    }

    /** Refuses a deletion of a group with members, or one that may have been sent before the last commit. */
    private void checkDeletable(Caller caller) {
        if (!isEmpty()) {
            throw Errors.NON_EMPTY_GROUP.exception();
        } else if (!order.followsLastCommit(caller.connectedNs())) {
            throw caller.refuseAsLate();
        }
    }

    /** Ends the group under this coordinator's fence, so that no successor's commit goes with it. */
    CompletableFuture<Void> delete(Caller caller) {
        checkDeletable(caller);
        return flush().thenCompose(flushed -> {
                    checkDeletable(caller);
                    return register.delete();
                })
                .thenRun(this::depose);
    }

    /** Completes once all earlier writes have ended, and this coordinator has been found to hold the group still. */
    CompletableFuture<Void> flush() {
        return write(Map.of());
    }

    /** Counts a sweep if the group is empty and unused, and lets it go, since that write may end it. */
    CompletableFuture<Void> age(long passedNs, long expiryNs) {
        if (idleness.skipsSweep() || !isEmpty() || isDeposed()) {
            return completedFuture(null);
        }
        depose();
        return register.write(order.addTo(idleness.onSweep(passedNs, expiryNs), listeners.version()));
    }

    DescribedGroup describe() {
        boolean stable = state == State.STABLE;
        DescribedGroup described = new DescribedGroup()
                .setGroupState(state.kafkaName)
                .setProtocolType(protocolType)
                .setProtocolData(stable ? protocol : "");
        for (ClassicMember member : members.all()) {
            DescribedGroupMember one = new DescribedGroupMember()
                    .setMemberId(member.id)
                    .setGroupInstanceId(member.instanceId())
                    .setClientId(member.terms.clientId())
                    .setClientHost(member.terms.host());
            if (stable) {
                one.setMemberMetadata(member.metadata(protocol)).setMemberAssignment(member.assignment);
            }
            described.members().add(one);
        }
        return described;
    }

    boolean isEmpty() {
        return members.isEmpty();
    }

    /** About what it takes on the heap. */
    long bytes() {
        long bytes = OBJECT_BYTES + order.bytes() + handOver.bytes();
        for (ClassicMember member : members.all()) {
            bytes += member.terms.bytes() + member.assignment.length;
        }
        return bytes;
    }

    boolean isDeposed() {
        return deposed.isDone();
    }

    long usedNs() {
        return usedNs;
    }

    /** Sends those who wait to look for the coordinator again. */
    void depose() {
        deposed.complete(null);
        members.all().forEach(member -> member.refuse(Errors.NOT_COORDINATOR));
    }

    /** Drops the members that are silent, or too slow for the rebalance. */
    void tick() {
        long nowNs = loop.nowNs();
        int patienceMs = members.all().stream()
                .mapToInt(member -> member.terms.rebalanceMs())
                .max()
                .orElse(0);
        boolean overdue = nowNs - phaseStartNs > TimeUnit.MILLISECONDS.toNanos(patienceMs);
        remove(members.all().stream()
                .filter(member -> member.hasExpired(nowNs)
                        || (overdue && state == State.JOINING && !member.isJoining())
                        || (overdue && state == State.SYNCING && !assigned && member.syncing == null))
                .toList());
        completeJoinIfReady();
        handOver.check(this::answerSyncs);
    }

    private void remove(List<ClassicMember> gone) {
        for (ClassicMember member : gone) {
            members.remove(member);
            member.refuse(Errors.UNKNOWN_MEMBER_ID);
        }
        if (!gone.isEmpty()) {
            rebalance();
        }
    }

    private void rebalance() {
        if (state != State.JOINING) {
            phaseStartNs = loop.nowNs();
            notBeforeNs = phaseStartNs + (state == State.EMPTY ? FIRST_WAIT_NS : 0);
            state = State.JOINING;
            members.all().forEach(member -> member.refuseSync(Errors.REBALANCE_IN_PROGRESS));
        }
        completeJoinIfReady();
    }

    private void completeJoinIfReady() {
        if (state != State.JOINING
                || loop.nowNs() - notBeforeNs < 0
                || !members.all().stream().allMatch(ClassicMember::isJoining)) {
            return;
        }
        generation++;
        order.onNewGeneration();
        if (members.isEmpty()) {
            state = State.EMPTY;
            write(new GroupRoster(protocolType, "", List.of()).toOffsets(generation));
            return;
        }
        state = State.SYNCING;
        assigned = false;
        phaseStartNs = loop.nowNs();
        protocol = ProtocolChoice.vote(members.all());
        members.all().forEach(this::answerJoin);
    }

    private void answerJoin(ClassicMember member) {
        JoinGroupResponseData response = new JoinGroupResponseData()
                .setGenerationId(generation)
                .setProtocolType(protocolType)
                .setProtocolName(protocol)
                .setLeader(leader().id)
                .setMemberId(member.id);
        if (member == leader()) {
            members.all()
                    .forEach(each -> response.members()
                            .add(new JoinGroupResponseMember()
                                    .setMemberId(each.id)
                                    .setGroupInstanceId(each.instanceId())
                                    .setMetadata(each.metadata(protocol))));
        }
        member.introduced = true;
        member.heardNs = loop.nowNs();
        Objects.requireNonNull(member.joining).complete(response);
        member.joining = null;
    }

    private void assign(List<SyncGroupRequestAssignment> assignments) {
        assigned = true;
        Map<String, byte[]> byMember = new HashMap<>();
        assignments.forEach(each -> byMember.put(each.memberId(), each.assignment()));
        List<GroupRoster.Seat> seats = new ArrayList<>();
        for (ClassicMember member : members.all()) {
            member.assignment = byMember.getOrDefault(member.id, new byte[0]);
            seats.add(new GroupRoster.Seat(member.id, member.terms, member.assignment));
        }
        int stored = generation;
        GroupRoster roster = new GroupRoster(protocolType, protocol, seats);
        write(roster.toOffsets(stored))
                .exceptionallyCompose(thrown -> writeIfFull(thrown, roster.outline(), stored))
                .exceptionallyCompose(thrown -> writeIfFull(thrown, GroupRoster.EMPTY, stored))
                .whenComplete((done, thrown) -> {
                    if (state == State.SYNCING && generation == stored && !isDeposed()) {
                        onRosterStored(roster, thrown == null);
                    }
                });
    }

    private CompletableFuture<Void> writeIfFull(Throwable thrown, GroupRoster smaller, int stored) {
        return Futures.is(thrown, Failure.Code.FULL) && generation == stored
                ? write(Map.of(GroupRoster.NAME, smaller.toOffset(stored)))
                : failedFuture(thrown);
    }

    private void onRosterStored(GroupRoster roster, boolean succeeded) {
        if (!succeeded) {
            rebalance();
            return;
        }
        state = State.STABLE;
        handOver.onAssigned(roster, members.all());
        handOver.check(this::answerSyncs);
        answerSyncs();
    }

    private void answerSyncs() {
        members.all().forEach(this::answerSync);
    }

    private void answerSync(ClassicMember member) {
        CompletableFuture<SyncGroupResponseData> synced = member.syncing;
        if (state == State.STABLE && synced != null && (member.waitsByItself || !handOver.delays(member.assignment))) {
            member.heardNs = loop.nowNs();
            member.syncing = null;
            synced.complete(new SyncGroupResponseData()
                    .setProtocolType(protocolType)
                    .setProtocolName(protocol)
                    .setAssignment(member.assignment));
        }
    }

    private CompletableFuture<Void> write(Map<String, Offset> offsets) {
        return used(register.write(order.addTo(idleness.onUse(offsets), listeners.version())));
    }

    private CompletableFuture<Void> used(CompletableFuture<Void> written) {
        usedNs = loop.nowNs();
        return written.whenComplete((done, thrown) -> {
            if (thrown != null && Futures.is(thrown, Failure.Code.FENCED)) {
                depose();
            }
        });
    }

    private ClassicMember leader() {
        return members.all().iterator().next();
    }

    private ClassicMember current(String id, @Nullable String instanceId, int claimedGeneration) {
        ClassicMember member = members.named(id, instanceId);
        if (claimedGeneration != generation) {
            throw Errors.ILLEGAL_GENERATION.exception();
        }
        member.heardNs = loop.nowNs();
        return member;
    }

    /** A request that names only an instance must not end a later run of it. */
    private static void checkFollows(Caller caller, ClassicMember member) {
        if (caller.connectedNs() - member.sinceNs < 0) {
            throw caller.refuseAsLate();
        }
    }
}
