package io.weft.core.consensus;

import io.weft.core.consensus.Change.Base;
import io.weft.core.consensus.Change.Entry;
import io.weft.core.consensus.Change.Piece;
import io.weft.core.consensus.Change.Term;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that a voter knows: its term, a snapshot, and the entries after it. It is immutable. */
record Image(int term, Base base, List<Piece> snapshot, List<Entry> entries) {
    /** A new cluster's log starts after this index, with the state machine as it was constructed. */
    static final long FIRST_INDEX = 1;

    /** How far a log goes, and whom it names. */
    record Summary(int term, int lastTerm, long lastIndex, Members members) {
        /**
         * The same without a term, for a node that does not hold this log. It says that the log has committed this far with these
         * members, and so that any worse log which names the node is outdated.
         */
        Summary asRoster() {
            return new Summary(0, lastTerm, lastIndex, members);
        }

        boolean isRoster() {
            return term == 0;
        }

        int era() {
            return lastTerm / ColdStart.ERA_TERMS;
        }

        /** Whether it is as `weft init` wrote it. A voter raises the term before it takes its seat. */
        boolean isUnused() {
            return term == 1;
        }

        /** Whether it is as `weft restore` wrote it. */
        boolean isJustRestored() {
            return term == lastTerm && term % ColdStart.ERA_TERMS == 0 && lastIndex == RestoredLog.FIRST_ENTRY;
        }

        /** Whether a leader has written to it. A majority of the voters had then taken their seats. */
        boolean isFormed() {
            return lastIndex > FIRST_INDEX;
        }

        /** Raft's order of logs. A better log holds every entry of a worse one that is, or ever will be, committed. */
        boolean isBetterThan(Summary other) {
            return lastTerm != other.lastTerm ? lastTerm > other.lastTerm : lastIndex > other.lastIndex;
        }
    }

    /** A new cluster's log, in which node N has its seat at the Nth seed. */
    static Image first(List<String> seeds) {
        List<Identity> seats = new ArrayList<>();
        for (int node = 1; node <= seeds.size(); node++) {
            seats.add(new Identity(node, 1, seeds.get(node - 1), node));
        }
        Members members = new Members(seats, List.of());
        return new Image(1, new Base(FIRST_INDEX, 1, FIRST_INDEX, members), List.of(), List.of());
    }

    static Image of(List<Change> changes) {
        Base base = (Base) changes.get(0);
        int term = base.term();
        List<Piece> snapshot = new ArrayList<>();
        List<Entry> entries = new ArrayList<>();
        for (Change change : changes) {
            if (change instanceof Piece piece) {
                snapshot.add(piece);
            } else if (change instanceof Term next) {
                term = Math.max(term, next.term());
            } else if (change instanceof Entry entry) {
                entries.subList(Math.toIntExact(entry.index() - base.index() - 1), entries.size())
                        .clear();
                entries.add(entry);
            }
        }
        return new Image(term, base, snapshot, entries);
    }

    List<Change> changes() {
        List<Change> changes = new ArrayList<>(List.of(base, new Term(term)));
        changes.addAll(snapshot);
        changes.addAll(entries);
        return changes;
    }

    /** What a worse log of the same descent lacks of this one, or null if it would need the snapshot. */
    @Nullable
    List<Change> changesSince(Image worse) {
        long last = base.index() + entries.size();
        long worseLast = worse.base.index() + worse.entries.size();
        long least = Math.max(base.index(), worse.base.index());
        long shared = Math.min(last, worseLast);
        while (shared >= least && termAt(shared) != worse.termAt(shared)) {
            shared--;
        }
        if (shared < least
                || (shared == last && last < worseLast)
                || !worse.summary().isFormed()) {
            return null;
        }
        List<Change> changes = new ArrayList<>(List.of(new Term(term)));
        changes.addAll(entries.subList(Math.toIntExact(shared - base.index()), entries.size()));
        return changes;
    }

    private int termAt(long index) {
        return index == base.index()
                ? base.term()
                : entries.get(Math.toIntExact(index - base.index() - 1)).term();
    }

    Image withTermAtLeast(int least) {
        return new Image(Math.max(term, least), base, snapshot, entries);
    }

    Summary summary() {
        Members members = base.members();
        int lastTerm = base.term();
        for (Entry entry : entries) {
            Members named = entry.members();
            members = named == null ? members : named;
            lastTerm = entry.term();
        }
        return new Summary(term, lastTerm, base.index() + entries.size(), members);
    }
}
