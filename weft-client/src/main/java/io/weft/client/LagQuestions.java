package io.weft.client;

import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.lag.LagMessages;
import io.weft.protocol.lag.LagMessages.AskLags;
import io.weft.protocol.lag.LagMessages.Lags;
import io.weft.protocol.lag.LagMessages.NamedState;
import io.weft.protocol.lag.LagMessages.Oldest;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has groups' lags counted, in as many questions as that takes.
 *
 * @param withStates whether each group is described anew, as it was counted
 */
record LagQuestions(Log log, long below, boolean withStates, boolean withOldest) {
    CompletableFuture<List<GroupLag>> ask(List<GroupInfo> groups, boolean withShares) {
        int most = withShares || withStates ? LagMessages.MAX_STATES_ASKED : LagMessages.MAX_GROUPS_ASKED;
        if (groups.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        } else if (groups.size() > most) {
            return askInTwo(groups, most, withShares);
        }
        return log.askIfUpgraded(new AskLags(
                        groups.stream().map(GroupInfo::name).toList(), withShares, below, withStates, withOldest))
                .thenCompose(answer -> answer.map(lags -> counted(groups, lags)).orElseGet(() -> bounded(groups)))
                .exceptionallyCompose(thrown ->
                        thrown.getCause() instanceof WeftException refusal && refusal.code() == Failure.Code.FULL
                                ? askForLess(groups, withShares)
                                : CompletableFuture.failedFuture(thrown));
    }

    /** For more than a node has the memory to count at once. One group that is too wide costs no other its lag. */
    private CompletableFuture<List<GroupLag>> askForLess(List<GroupInfo> groups, boolean withShares) {
        if (groups.size() > 1) {
            return askInTwo(groups, groups.size() / 2, withShares);
        }
        return withShares ? ask(groups, false) : bounded(groups);
    }

    private CompletableFuture<List<GroupLag>> askInTwo(List<GroupInfo> groups, int cut, boolean withShares) {
        return ask(groups.subList(0, cut), withShares)
                .thenCompose(first -> ask(groups.subList(cut, groups.size()), withShares)
                        .thenApply(rest ->
                                Stream.concat(first.stream(), rest.stream()).toList()));
    }

    private CompletableFuture<List<GroupLag>> counted(List<GroupInfo> groups, Lags answer) {
        Map<String, Lag> lags = Lag.counted(answer);
        Map<String, GroupState> states =
                answer.states().stream().collect(Collectors.toMap(NamedState::group, NamedState::state));
        if (states.isEmpty()) {
            // Shares mean nothing beside an earlier description, and a node of release 0.5 sends no later one.
            lags.replaceAll((name, lag) -> withStates ? lag.withoutShares() : lag);
            return CompletableFuture.completedFuture(pair(groups.stream(), lags, answer.oldest()));
        }
        return log.boundsAsync()
                .thenApply(bounds -> pair(
                        groups.stream()
                                .map(group -> states.containsKey(group.name())
                                        ? Groups.info(group.name(), states.get(group.name()), bounds.end())
                                                .withReportsOf(group)
                                        : group),
                        lags,
                        answer.oldest()));
    }

    private CompletableFuture<List<GroupLag>> bounded(List<GroupInfo> groups) {
        return log.boundsAsync()
                .thenApply(bounds -> pair(groups.stream(), Lag.bounded(groups, bounds.start()), List.of()));
    }

    static List<GroupLag> pair(Stream<GroupInfo> groups, Map<String, Lag> lags, List<Oldest> oldest) {
        Map<String, Behind> behind = oldest.stream().collect(Collectors.toMap(Oldest::group, Behind::of));
        return groups.map(group -> new GroupLag(
                        group,
                        Optional.ofNullable(lags.get(group.name())),
                        Optional.ofNullable(behind.get(group.name()))))
                .toList();
    }
}
