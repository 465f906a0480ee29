package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.publish.OpenPublisher.Outcome;
import io.weft.protocol.publish.Stamps;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one bucket remembers of the past of its temporary names.
 *
 * <p>It has the last outcomes of each name's earlier identities, which nobody can confirm: a program that passes outcomes
 * on may have failed to. At its bounds the name that has most loses its oldest.
 *
 * <p>It also has a filter of the names and terms that were deleted. The filter has a fixed size and is never cleared, so
 * it may take a new name for a deleted one, but never the reverse. The highest stamp of any deleted name clears
 * most of the innocent. It is saved as a word after the filter's.
 */
final class NameHistory {
    private static final int OF_IDENTITY = 8;
    private static final int OF_NAME = 128 * OF_IDENTITY;
    private static final int OF_BUCKET = 64 * OF_NAME;
    private static final int FILTER_BITS = 8191;
    private static final int FILTER_WORDS = 128;

    private final SortedMap<String, List<Outcome>> outcomes = new TreeMap<>();
    private final BitSet deleted = new BitSet(0);
    private int size;
    private int deletedStamp = Stamps.NONE;

    record Saved(List<Kept> names, long[] deleted) {}

    record Kept(String name, List<Outcome> outcomes) {}

    /** Oldest first. A position may be provisional: see {@link Grants}. */
    List<Outcome> outcomes(String name) {
        return outcomes.getOrDefault(name, List.of());
    }

    /** Takes the unconfirmed outcomes of an identity that has been replaced, oldest first. */
    void add(String name, List<Outcome> unconfirmed) {
        List<Outcome> all = new ArrayList<>(outcomes(name));
        all.addAll(newest(unconfirmed, OF_IDENTITY));
        put(name, newest(all, OF_NAME));
        keepAtMost(OF_BUCKET);
    }

    int size() {
        return size;
    }

    void keepAtMost(int most) {
        while (size > most) {
            String longest = Collections.max(
                    outcomes.keySet(),
                    Comparator.comparing(each -> outcomes(each).size()));
            put(longest, newest(outcomes(longest), outcomes(longest).size() - 1));
        }
    }

    void dropOutcomes(String name) {
        put(name, List.of());
    }

    void onDeleted(String name, int term, int stamp) {
        deletedStamp = Math.max(deletedStamp, stamp);
        dropOutcomes(name);
        for (int i = 0; i < Math.min(term, FILTER_BITS); i++) {
            deleted.set(bit(name, term - i));
        }
    }

    /** False only if the name was never deleted in this term or a later one, and with this stamp or a later one. */
    boolean mayHaveBeenDeleted(String name, int term, int stamp) {
        return stamp <= deletedStamp && deleted.get(bit(name, term));
    }

    /** Makes real every provisional position that has a grant. */
    void tidy(Grants grants) {
        for (Map.Entry<String, List<Outcome>> entry : outcomes.entrySet()) {
            if (entry.getValue().stream().anyMatch(outcome -> outcome.position() < Grants.LOST)) {
                entry.setValue(grants.resolve(entry.getValue()));
            }
        }
    }

    void save(ByteBuf out) {
        List<Kept> names = new ArrayList<>();
        outcomes.forEach((name, kept) -> names.add(new Kept(name, kept)));
        long[] words = deleted.toLongArray();
        if (deletedStamp != Stamps.NONE) {
            words = Arrays.copyOf(words, FILTER_WORDS + 1);
            words[FILTER_WORDS] = deletedStamp;
        }
        Wire.write(out, Saved.class, new Saved(names, words));
    }

    void load(ByteBuf in) {
        Saved saved = Wire.read(in, Saved.class);
        saved.names.forEach(kept -> put(kept.name, kept.outcomes));
        deleted.or(BitSet.valueOf(saved.deleted).get(0, FILTER_BITS));
        deletedStamp = saved.deleted.length > FILTER_WORDS ? (int) saved.deleted[FILTER_WORDS] : Stamps.NONE;
    }

    private void put(String name, List<Outcome> kept) {
        size += kept.size() - outcomes(name).size();
        if (kept.isEmpty()) {
            outcomes.remove(name);
        } else {
            outcomes.put(name, List.copyOf(kept));
        }
    }

    private static List<Outcome> newest(List<Outcome> all, int count) {
        return all.subList(Math.max(0, all.size() - count), all.size());
    }

    private static int bit(String name, int term) {
        return Math.floorMod(name.hashCode() + (long) term * 1_000_003, FILTER_BITS);
    }
}
