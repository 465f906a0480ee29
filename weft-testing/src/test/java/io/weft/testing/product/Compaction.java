package io.weft.testing.product;

import io.weft.testing.product.Removal.Path;

/** What the manual lets compaction drop. */
final class Compaction {
    private Compaction() {}

    /** A message that a later one of its key has replaced for the readers of a path, or a tombstone that is old enough. */
    static boolean mayDrop(Stage stage, Sent sent, Path path, long atNs) {
        Ledger ledger = stage.ledger;
        if (sent.isTombstone()
                && ledger.hasEverHad(sent.topic(), policy -> policy.dropsTombstone(atNs - sent.sentNs()))) {
            return true;
        }
        return ledger.hasEverHad(sent.topic(), Policy::compacts)
                && ledger.ofKey(sent.topic(), sent.key()).stream()
                        .anyMatch(later -> later.position() > sent.position()
                                && later.sentNs() <= atNs
                                && (path != Path.KAFKA || stage.partitionOf(later) == stage.partitionOf(sent)));
    }
}
