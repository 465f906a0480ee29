package io.weft.core.recovery;

import io.weft.core.context.Cluster;
import io.weft.core.history.LeaderTerms;
import io.weft.core.history.Lineage;
import io.weft.core.history.NotedChange;
import io.weft.core.history.NotedEpoch;
import io.weft.core.history.Rollback;
import io.weft.core.host.Disk;
import io.weft.core.store.DiskLoops;
import io.weft.core.view.ClusterView;
import io.weft.protocol.net.History;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last view in which a broker saw messages, commits or an admin's change be stored. A root that lacks it has forgotten them, and would have the broker cut
 * them off its open segments. Like a {@link FolderMark}, it is the name of an empty file.
 */
final class SeenView {
    private static final Logger LOG = LoggerFactory.getLogger(SeenView.class);
    private static final Pattern NAME =
            Pattern.compile("seen\\.([0-9a-f]{16}-[0-9]{1,9})\\.([0-9a-f]{16})\\.([0-9a-f]{16})");

    private final Disk folder;
    private @Nullable String name;
    private List<Long> noted = List.of();
    private boolean writing;

    /** It blocks. */
    SeenView(Disk folder) throws IOException {
        this.folder = folder;
        this.name = find();
    }

    private @Nullable String find() throws IOException {
        return folder.list().stream()
                .filter(NAME.asMatchPredicate())
                .findFirst()
                .orElse(null);
    }

    /** The view must be from after this process joined. One of another history says nothing. */
    boolean isForgottenBy(ClusterView view) {
        Matcher seen = NAME.matcher(name == null ? "" : name);
        Lineage lineage = view.fact(Lineage.class);
        if (!seen.matches() || lineage == null || !lineage.history().toString().equals(seen.group(1))) {
            return false;
        }
        long leaderTerm = HexFormat.fromHexDigitsToLong(seen.group(2));
        long version = HexFormat.fromHexDigitsToLong(seen.group(3));
        return leaderTerm > view.leaderTerm()
                || (leaderTerm == view.leaderTerm() && version > view.version())
                || LeaderTerms.in(view).excludes(leaderTerm, version, true);
    }

    /** Keeps the name up to date from now on. */
    void follow(Cluster cluster, DiskLoops disk) {
        noted = notesIn(cluster.view());
        cluster.onChange(() -> onChange(cluster, disk));
    }

    private void onChange(Cluster cluster, DiskLoops disk) {
        ClusterView view = cluster.view();
        Lineage lineage = view.fact(Lineage.class);
        if (writing || lineage == null || notesIn(view).equals(noted) || Rollback.in(view) != null) {
            return;
        }
        writing = true;
        noted = notesIn(view);
        disk.submit(
                () -> write(lineage.history(), view),
                written -> {
                    name = written;
                    writing = false;
                    onChange(cluster, disk);
                },
                failure -> {
                    LOG.debug("Cannot note the latest view in the folder of segments: {}", failure.toString());
                    name = null;
                    writing = false;
                });
    }

    private static List<Long> notesIn(ClusterView view) {
        return List.of(NotedEpoch.in(view), NotedChange.in(view));
    }

    private String write(History history, ClusterView view) throws IOException {
        String next = "seen.%s.%016x.%016x".formatted(history, view.leaderTerm(), view.version());
        String last = name != null ? name : find();
        if (last == null) {
            folder.open(next).close();
        } else {
            folder.rename(last, next);
        }
        folder.syncFolder();
        return next;
    }
}
