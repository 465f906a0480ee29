package io.weft.core.epochlog;

import io.micrometer.core.instrument.Counter;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.TagTable;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Picks the entries of an index server's filtered followers. One pass over a bounded run serves all that stand within it. Those
 * that are behind take turns, one pass to a task, since shards load through the same loop and must not wait for a crowd of readers.
 */
final class TagScan {
    /** A follower keeps one of so many turns for itself. */
    private static final int KEPT_TURN = 4;

    private final Loop loop;
    private final Epochs epochs;
    private final TagTable<EntrySender> table = new TagTable<>();
    private final List<EntrySender> taking = new ArrayList<>();
    private final List<EntrySender> matched = new ArrayList<>();
    private final Consumer<EntrySender> match = matched::add;
    private final Granted slice = new Granted();
    private final Set<EntrySender> waiting = new LinkedHashSet<>();
    private final OncePerTurn nextTurn;
    private final Counter scanned;
    private int hungry;

    TagScan(Loop loop, Epochs epochs, Counter scanned) {
        this.loop = loop;
        this.epochs = epochs;
        this.scanned = scanned;
        this.nextTurn = new OncePerTurn(loop::execute, this::giveTurn);
    }

    void add(EntrySender sender, Filter filter) {
        table.add(sender, filter);
    }

    void remove(EntrySender sender) {
        table.remove(sender);
        waiting.remove(sender);
    }

    /** Has a pass begin at a follower's position soon, if it is behind. Call it again after each sign of progress. */
    void await(EntrySender sender) {
        if (sender.isBehind()) {
            waiting.add(sender);
            nextTurn.request();
        }
    }

    /** The first in the queue goes last, so that epochs which cannot be fetched hold up only their own readers. */
    void onHeartbeat() {
        waiting.stream().findFirst().ifPresent(first -> {
            waiting.remove(first);
            await(first);
        });
    }

    /** Gives the followers at or after a position their entries among some epochs, and returns how many got any. */
    int pass(List<Epoch> run, long from) {
        long to = run.get(run.size() - 1).endPosition();
        for (EntrySender sender : table.readers()) {
            if (sender.beginPass(from, to)) {
                taking.add(sender);
            }
        }
        hungry = taking.size();
        long reached = from;
        for (int i = 0; i < run.size() && hungry > 0; i++) {
            slice.start(run.get(i));
            while (hungry > 0 && slice.next()) {
                if (slice.endPosition() > from && slice.messages() > 0) {
                    passSlice(from);
                    reached = slice.endPosition();
                }
            }
        }
        int fed = 0;
        for (EntrySender sender : taking) {
            fed += sender.endPass(reached) ? 1 : 0;
        }
        taking.clear();
        return fed;
    }

    /** Only the first few have their epochs fetched. More would push each other's out of the cache. */
    private void giveTurn() {
        waiting.removeIf(sender -> !sender.isBehind());
        for (EntrySender due : waiting.stream().limit(epochs.runsAtOnce()).toList()) {
            if ((loop.random().nextInt(KEPT_TURN) > 0 && tryPass(stragglerOf(due))) || tryPass(due)) {
                waiting.remove(due);
                due.onTurnEnded();
                nextTurn.request();
                return;
            }
        }
    }

    private boolean tryPass(EntrySender first) {
        if (epochs.readMessages(first.position()) instanceof EpochLookup.Found found) {
            pass(found.epochs(), first.position());
            return true;
        }
        return false;
    }

    /**
     * To whom a follower gives most of its turns: the last of those that are nearer to it than it is to the end. That at most doubles its way,
     * and they then share their passes, where with equal turns they would never meet.
     */
    private EntrySender stragglerOf(EntrySender sender) {
        long lowest = sender.position() - (epochs.endPosition() - sender.position());
        EntrySender last = sender;
        for (EntrySender other : waiting) {
            last = other.position() >= lowest && other.position() < last.position() ? other : last;
        }
        return last;
    }

    private void passSlice(long from) {
        SliceEntries batch = epochs.entries(slice);
        scanned.increment(batch.left());
        while (batch.next()) {
            if (batch.endPosition() > from) {
                table.forEach(batch.tag, match);
                for (int i = 0; i < matched.size(); i++) {
                    hungry -= matched.get(i).offer(batch) ? 1 : 0;
                }
                matched.clear();
            }
        }
    }
}
