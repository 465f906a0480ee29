package io.weft.core.view;

import io.weft.protocol.wire.Tag;

/**
 * A fact of the view, from the first time that an admin changes f. Until then f is what every node's file says.
 *
 * @param promised how many failures every kept byte and the root's seats can bear. It rises last, and falls first
 * @param wanted the f by which copies are written, repaired and dropped
 * @param pending the number of the change that is under way, or 0
 */
@Tag(0x5F1C8A37)
public record Faults(int promised, int wanted, long pending) {
    /** @param first the f that the cluster was created with */
    public static Faults in(ClusterView view, int first) {
        Faults fact = view.fact(Faults.class);
        return fact == null ? new Faults(first, first, 0) : fact;
    }

    public static boolean wereChanged(ClusterView view) {
        return view.fact(Faults.class) != null;
    }

    public boolean isChanging() {
        return pending != 0;
    }

    /** How many copies a new segment gets. */
    public int copies() {
        return wanted + 1;
    }
}
