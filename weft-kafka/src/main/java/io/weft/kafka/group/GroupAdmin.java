package io.weft.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Operations;
import io.weft.kafka.common.Software;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.wire.Failure;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;

/** Lists, describes and deletes groups for Kafka's tools, on the control loop. Each listener answers for its own. */
public final class GroupAdmin {
    private static final int MAX_GROUPS_PER_REQUEST = 10_000;
    private static final int READS_AT_ONCE = 8;

    private final Groups store;
    private final KafkaCoordinator coordinator;

    public GroupAdmin(Groups store, KafkaCoordinator coordinator) {
        this.store = store;
        this.coordinator = coordinator;
    }

    public CompletableFuture<ListGroupsResponseData> list(Caller caller, ListGroupsRequestData request) {
        return store.listAsync()
                .thenApply(names -> names.stream()
                        .filter(name -> !GroupMessages.isReserved(name) && coordinator.coordinates(name))
                        .filter(name -> caller.principal().may(Right.GROUP, name))
                        .map(name -> new ListedGroup().setGroupId(name))
                        .toList())
                .thenCompose(groups -> fillIn(caller, groups)
                        .thenApply(done -> new ListGroupsResponseData()
                                .setGroups(groups.stream()
                                        .filter(group -> request.statesFilter().isEmpty()
                                                || request.statesFilter().stream()
                                                        .anyMatch(group.groupState()::equalsIgnoreCase))
                                        .toList())));
    }

    public CompletableFuture<DescribeGroupsResponseData> describe(Caller caller, DescribeGroupsRequestData request) {
        return each(
                        request.groups(),
                        name -> describe(caller, name)
                                .exceptionally(thrown -> KafkaCoordinator.error(thrown) == Errors.UNKNOWN_MEMBER_ID
                                        ? new DescribedGroup().setGroupState("Dead")
                                        : new DescribedGroup()
                                                .setErrorCode(KafkaCoordinator.error(thrown)
                                                        .code()))
                                .thenApply(described -> described.setGroupId(name))
                                .thenApply(described -> request.includeAuthorizedOperations()
                                        ? described.setAuthorizedOperations(
                                                Operations.onGroup(caller.principal(), name))
                                        : described))
                .thenApply(groups -> new DescribeGroupsResponseData().setGroups(groups));
    }

    public CompletableFuture<DeleteGroupsResponseData> delete(Caller caller, DeleteGroupsRequestData request) {
        return each(
                        request.groupsNames(),
                        name -> delete(caller, name)
                                .handle((done, thrown) -> thrown == null ? Errors.NONE : KafkaCoordinator.error(thrown))
                                .thenApply(error -> new DeletableGroupResult()
                                        .setGroupId(name)
                                        .setErrorCode(
                                                (error == Errors.UNKNOWN_MEMBER_ID ? Errors.GROUP_ID_NOT_FOUND : error)
                                                        .code())))
                .thenApply(results ->
                        new DeleteGroupsResponseData().setResults(new DeletableGroupResultCollection(results)));
    }

    /** A group that never had Kafka's members is only read. Taking it would fence a program that commits by itself. */
    private CompletableFuture<DescribedGroup> describe(Caller caller, String name) {
        return KafkaCoordinator.read(store, caller, name).thenCompose(seen -> {
            boolean onlyRead = seen.filter(info -> KafkaCoordinator.isWeftsOwn(info)
                            || (coordinator.held(name) == null
                                    && !info.offsets().containsKey(GroupRoster.NAME)))
                    .isPresent();
            return onlyRead
                    ? completedFuture(asStored(seen))
                    : coordinator.with(
                            caller,
                            name,
                            false,
                            group -> seen.isEmpty() && group.isEmpty()
                                    ? failedFuture(Errors.UNKNOWN_MEMBER_ID.exception())
                                    : completedFuture(group.describe()));
        });
    }

    /** One of Weft's own groups has no coordinator, and is deleted as Weft's tools do it. */
    private CompletableFuture<Void> delete(Caller caller, String name) {
        return KafkaCoordinator.read(store, caller, name)
                .thenCompose(seen -> seen.filter(KafkaCoordinator::isWeftsOwn).isPresent()
                        ? deleteWeftsOwn(caller, name)
                        : coordinator.with(caller, name, false, group -> group.delete(caller)))
                .thenRun(() -> coordinator.onDeleted(name))
                .exceptionallyCompose(thrown -> failedFuture(
                        Futures.is(thrown, Failure.Code.INVALID) ? Errors.NON_EMPTY_GROUP.exception() : thrown));
    }

    /** No listener sees such a group's commits, so Java's client, which repeats a refused call, is refused after a second's silence. */
    private CompletableFuture<Void> deleteWeftsOwn(Caller caller, String name) {
        if (coordinator.mayPrecedeDeletion(caller, name)
                || (caller.software() == Software.JAVA && caller.mayBeGivenUp())) {
            throw caller.refuseAsLate();
        }
        return store.deleteWhile(name, caller.isAwaited());
    }

    /** A few at a time, since each may have to be read with all its offsets. */
    private CompletableFuture<?> fillIn(Caller caller, List<ListedGroup> groups) {
        CompletableFuture<?>[] chains = new CompletableFuture<?>[READS_AT_ONCE];
        Arrays.fill(chains, completedFuture(null));
        for (int i = 0; i < groups.size(); i++) {
            ListedGroup listed = groups.get(i);
            chains[i % chains.length] = chains[i % chains.length].thenCompose(before -> glance(caller, listed.groupId())
                    .thenAccept(
                            seen -> listed.setProtocolType(seen.protocolType()).setGroupState(seen.groupState())));
        }
        return CompletableFuture.allOf(chains);
    }

    private CompletableFuture<DescribedGroup> glance(Caller caller, String name) {
        ClassicGroup group = coordinator.held(name);
        DescribedGroup held = group == null ? new DescribedGroup() : group.describe();
        if (!held.members().isEmpty()) {
            return completedFuture(held);
        }
        // An empty group that is held here may have been deleted, and its name taken by Weft's readers.
        return KafkaCoordinator.read(store, caller, name)
                .thenApply(seen -> group == null
                                || seen.filter(KafkaCoordinator::isWeftsOwn).isPresent()
                        ? asStored(seen)
                        : held);
    }

    /** Without a roster it names no protocol, as for consumers that assign themselves. Java's tools would not describe one of another. */
    private static DescribedGroup asStored(Optional<GroupInfo> group) {
        List<GroupInfo.Member> members = group.map(GroupInfo::members).orElse(List.of());
        GroupRoster roster = group.map(info -> info.offsets().get(GroupRoster.NAME))
                .map(GroupRoster::of)
                .orElse(GroupRoster.EMPTY);
        return new DescribedGroup()
                .setProtocolType(roster.protocolType())
                .setGroupState(members.isEmpty() ? "Empty" : "Stable")
                .setMembers(members.stream()
                        .map(member -> new DescribedGroupMember().setMemberId(Long.toHexString(member.id())))
                        .toList());
    }

    private static <T> CompletableFuture<List<T>> each(
            List<String> names, Function<String, CompletableFuture<T>> work) {
        if (names.size() > MAX_GROUPS_PER_REQUEST) {
            throw Errors.INVALID_REQUEST.exception();
        }
        List<CompletableFuture<T>> all = names.stream().distinct().map(work).toList();
        return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new))
                .thenApply(done -> all.stream().map(CompletableFuture::join).toList());
    }
}
