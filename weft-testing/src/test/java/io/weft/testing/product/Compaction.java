package io.weft.testing.product;

/** What the manual lets compaction drop. */
final class Compaction {
    private Compaction() {}

    /** A message that a later one of its key has replaced, or a tombstone that is old enough. */
    static boolean mayDrop(Stage stage, Sent sent, long atNs) {
        Ledger ledger = stage.ledger;
        if (sent.isTombstone()
                && ledger.hasEverHad(sent.topic(), policy -> policy.dropsTombstone(atNs - sent.sentNs()))) {
            return true;
        }
        return ledger.hasEverHad(sent.topic(), Policy::compacts)
                && ledger.ofKey(sent.topic(), sent.key()).stream()
                        .anyMatch(later -> later.position() > sent.position() && later.sentNs() <= atNs);
    }
}
