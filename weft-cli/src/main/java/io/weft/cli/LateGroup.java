package io.weft.cli;

import io.weft.cli.common.ServerOptions;
import io.weft.client.GroupLag;
import io.weft.client.Trouble;
import io.weft.client.Weft;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A group that is notably behind, as the status shows it. */
record LateGroup(String name, long behindMs, String reason, String why) {
    private static final int MOST_LINES = 10;
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** Of those that the user may watch, the latest first. The rest of the status must be shown without them too. */
    static CompletableFuture<Optional<List<LateGroup>>> findAll(ServerOptions server) {
        return CompletableFuture.supplyAsync(() -> Optional.of(find(server)))
                .completeOnTimeout(Optional.empty(), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> Optional.empty());
    }

    static void print(Optional<List<LateGroup>> found) {
        if (found.isEmpty()) {
            System.err.println("weft: whether groups keep up is not known: see `weft groups list`");
        }
        List<LateGroup> groups = found.orElse(List.of());
        if (!groups.isEmpty()) {
            System.out.println();
        }
        groups.stream()
                .limit(MOST_LINES)
                .forEach(group -> System.out.println(
                        "GROUP " + group.name + " IS " + group.behindMs / 1000 + " s BEHIND. It " + group.why));
        if (groups.size() > MOST_LINES) {
            System.out.println("So are " + (groups.size() - MOST_LINES) + " more: see `weft groups list`");
        }
    }

    private static List<LateGroup> find(ServerOptions server) {
        try (Weft weft = server.connect()) {
            return weft.groups().behindAsync(GroupSummary.describeAll(weft)).join().stream()
                    .flatMap(counted -> counted.trouble().map(trouble -> of(counted, trouble)).stream())
                    .sorted(Comparator.comparingLong(LateGroup::behindMs).reversed())
                    .toList();
        }
    }

    private static LateGroup of(GroupLag counted, Trouble trouble) {
        return new LateGroup(
                counted.group().name(),
                counted.behind().orElseThrow().age().toMillis(),
                trouble.reason().label(),
                trouble.detail());
    }
}
