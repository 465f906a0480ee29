package io.weft.core.settings;

import io.weft.core.root.RootState;
import io.weft.core.settings.SettingsRegistry.FileValue;
import io.weft.core.settings.SettingsRegistry.Value;
import io.weft.core.settings.SettingsRegistry.Vote;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** How files changed a value that a cluster had already, before format 4. Old entries of the root's log must keep their results. */
final class LegacyFileRules {
    private final RootState root;

    LegacyFileRules(RootState root) {
        this.root = root;
    }

    /** The keys for which a node's earlier file gave something else. */
    static Set<String> changedKeys(List<FileValue> earlier, List<FileValue> file) {
        return earlier.stream()
                .filter(was -> file.stream()
                        .anyMatch(now -> now.value().key().equals(was.value().key())
                                && (now.value().number() != was.value().number() || now.stated() != was.stated())))
                .map(was -> was.value().key())
                .collect(Collectors.toSet());
    }

    /** In format 2 the first file gave a new cluster's value, and these of a later file could raise it. */
    List<Value> raisers(List<FileValue> file, boolean founder) {
        return root.end() > 0 || root.view().hasFormat(3)
                ? List.of()
                : file.stream()
                        .filter(given -> given.stated() || founder)
                        .map(FileValue::value)
                        .toList();
    }

    /**
     * Whether the largest value in the files replaces the cluster's. It did once all stated it. In format 3 it fell only if one file
     * had just changed.
     *
     * @param present the value in force for a node, or for all with 0
     */
    boolean replaces(
            Value largest, List<Vote> votes, boolean allReported, boolean changed, IntFunction<Value> present) {
        if (root.view().hasFormat(4) || !votes.stream().allMatch(Vote::stated)) {
            return false;
        }
        boolean falls = present.apply(0).number() > largest.number()
                || votes.stream()
                        .flatMap(vote -> vote.nodes().stream())
                        .anyMatch(node -> present.apply(node).number() > largest.number());
        boolean allSame = votes.stream().allMatch(vote -> vote.value().number() == largest.number());
        return root.end() == 0
                || (allReported && allSame && (changed || !falls || !root.view().hasFormat(3)));
    }
}
