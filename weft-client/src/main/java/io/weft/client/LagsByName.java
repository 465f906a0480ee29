package io.weft.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.protocol.lag.LagMessages;
import io.weft.protocol.lag.LagMessages.AskLags;
import io.weft.protocol.lag.LagMessages.Lags;
import io.weft.protocol.lag.LagMessages.NamedState;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Describes many groups by the states that come with their lags. Descriptions that are asked for singly wait for a commit, a few at a
 * time, so only those groups are asked about that the answer leaves out.
 */
record LagsByName(Groups groups, LagQuestions questions, boolean withMembers) {
    /** As many as a node takes. */
    private static final int QUESTIONS_AT_ONCE = 2;

    private static final Lags NONE = new Lags(List.of(), List.of(), List.of(), List.of());

    CompletableFuture<List<GroupLag>> ask(List<String> names) {
        List<CompletableFuture<List<GroupLag>>> parts = new ArrayList<>();
        for (int from = 0; from < names.size(); from += LagMessages.MAX_STATES_ASKED) {
            List<String> some = names.subList(from, Math.min(names.size(), from + LagMessages.MAX_STATES_ASKED));
            parts.add(
                    parts.size() < QUESTIONS_AT_ONCE
                            ? askSome(some)
                            : parts.get(parts.size() - QUESTIONS_AT_ONCE).thenCompose(before -> askSome(some)));
        }
        return all(parts)
                .thenApply(lists -> lists.stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparing(counted -> counted.group().name()))
                        .toList());
    }

    private CompletableFuture<List<GroupLag>> askSome(List<String> names) {
        AskLags question = new AskLags(names, withMembers, questions.below(), true, questions.withOldest());
        return unless(Failure.Code.FULL, questions.log().askIfUpgraded(question))
                .thenApply(answer -> answer.flatMap(upgraded -> upgraded).orElse(NONE))
                .thenCompose(lags -> counted(lags)
                        .thenCombine(
                                leftOut(names, lags),
                                (some, others) -> Stream.concat(some.stream(), others.stream())
                                        .toList()));
    }

    private CompletableFuture<List<GroupLag>> counted(Lags lags) {
        if (lags.states().isEmpty()) {
            return completedFuture(List.of());
        }
        return questions
                .log()
                .boundsAsync()
                .thenCompose(bounds -> existing(lags.states().stream().map(named -> {
                    GroupInfo info = Groups.info(named.group(), named.state(), bounds.end());
                    return withMembers ? groups.withReports(info, named.state()) : completedFuture(info);
                })))
                .thenApply(infos -> LagQuestions.pair(infos.stream(), Lag.counted(lags), lags.oldest()));
    }

    private CompletableFuture<List<GroupLag>> leftOut(List<String> names, Lags lags) {
        Set<String> answered = lags.states().stream().map(NamedState::group).collect(Collectors.toSet());
        return existing(names.stream().filter(name -> !answered.contains(name)).map(groups::describeAsync))
                .thenCompose(infos -> questions.ask(infos, withMembers));
    }

    private static CompletableFuture<List<GroupInfo>> existing(Stream<CompletableFuture<GroupInfo>> asked) {
        return all(asked.map(one -> unless(Failure.Code.NOT_FOUND, one)).toList())
                .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
    }

    private static <T> CompletableFuture<Optional<T>> unless(Failure.Code code, CompletableFuture<T> answer) {
        return answer.thenApply(Optional::of)
                .exceptionallyCompose(
                        thrown -> thrown.getCause() instanceof WeftException refusal && refusal.code() == code
                                ? completedFuture(Optional.empty())
                                : failedFuture(thrown));
    }

    private static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> parts.stream().map(CompletableFuture::join).toList());
    }
}
