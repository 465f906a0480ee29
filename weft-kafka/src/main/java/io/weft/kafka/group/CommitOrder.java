package io.weft.kafka.group;

import io.weft.client.GroupInfo.Offset;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.common.Software;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a request that was left on an abandoned connection from undoing a later commit. An offset is set only through the
 * connection that last set it or a newer one. The group is deleted only through the connection that last committed, or one
 * made since. If another process wrote last, the change of listeners that brought the group here stands for its commits, or
 * else the takeover. It has an entry for each partition at most.
 * Times are {@link System#nanoTime}.
 */
final class CommitOrder {
    /**
     * Stored with each write. Its offset tells whether this process left the group's offsets as they are. Its note is when
     * the newest connection that has committed in this generation was made, if any has. After slashes follow when the last commit
     * came, and the version of the cluster's view that the writer knew.
     */
    private static final String NAME = "#order";

    private static final Pattern NOTE = Pattern.compile("(-?\\d{1,18})?(?:/(-?\\d{1,18})/(\\d{1,18}))?");
    private static final int ENTRY_BYTES = 192;

    private final Map<String, Latest> latest = new HashMap<>();

    /** What an earlier coordinator has had held. It may be committed without a word here. */
    private final Set<String> heldBefore;

    private long checksum;
    private OptionalLong newestNs;
    private long committedNs;
    private OptionalLong committerNs = OptionalLong.empty();

    private static final class Latest {
        long offset;
        boolean isRemoved;

        /** How many writes of it have not been refused. */
        long writes;

        OptionalLong setNs = OptionalLong.empty();
        /** The connection that last gave it to a transaction, in this generation. */
        OptionalLong heldNs = OptionalLong.empty();
        /** The connection that last set it, in any generation. */
        OptionalLong writerNs = OptionalLong.empty();
    }

    /** {@code process} is a number that this run of this listener drew at random. See {@link Listeners#outdatedByNs}. */
    CommitOrder(long process, LongUnaryOperator outdatedByNs, Map<String, Offset> stored) {
        checksum = process;
        Map<String, Offset> committed = new HashMap<>(stored);
        committed.keySet().removeIf(name -> name.startsWith("#"));
        committed.forEach((name, offset) -> set(name, offset.offset()));
        heldBefore = Offsets.pending(stored);
        Offset left = stored.getOrDefault(NAME, new Offset(-1, ""));
        Matcher note = NOTE.matcher(left.note());
        boolean known = left.offset() >= 0 && note.matches();
        boolean own = known && left.offset() == seal();
        long foreignNs = outdatedByNs.applyAsLong(
                known && note.group(3) != null ? Long.parseLong(note.group(3)) : Long.MAX_VALUE);
        newestNs = known && note.group(1) == null
                ? OptionalLong.empty()
                : OptionalLong.of(own ? Long.parseLong(note.group(1)) : foreignNs);
        committedNs = own && note.group(2) != null ? Long.parseLong(note.group(2)) : foreignNs;
        latest.values().forEach(each -> each.setNs = newestNs);
    }

    /** Notes the offsets and returns true, unless one of them may be stale. */
    boolean admit(Map<String, Offset> offsets, long connectedNs) {
        for (String name : offsets.keySet()) {
            Latest known = latest.get(name);
            if (known != null && connectedNs - known.setNs.orElse(connectedNs) < 0) {
                return false;
            }
        }
        note(offsets, connectedNs, entry -> entry.setNs = OptionalLong.of(connectedNs));
        return true;
    }

    /** A transaction's offsets are not refused here. Their transactor orders them, and a pool of producers has connections of all ages. */
    void onHeld(Map<String, Offset> offsets, long connectedNs) {
        note(offsets, connectedNs, entry -> entry.heldNs = OptionalLong.of(connectedNs));
    }

    /** A member may commit beside its transactions, and its connection is usually the older one. So only a silence counts against it. */
    boolean mayPrecedeTransaction(Set<String> names, Caller caller) {
        long connectedNs = caller.connectedNs();
        return caller.wasSilentAt(committedNs)
                && names.stream()
                        .map(latest::get)
                        .anyMatch(known -> known != null && connectedNs - known.heldNs.orElse(connectedNs) < 0);
    }

    private void note(Map<String, Offset> offsets, long connectedNs, Consumer<Latest> mark) {
        OptionalLong connection = OptionalLong.of(connectedNs);
        offsets.forEach((name, offset) -> {
            Latest entry = set(name, offset.offset());
            mark.accept(entry);
            entry.writerNs = connection;
        });
        newestNs = newestNs.orElse(connectedNs) - connectedNs > 0 ? newestNs : connection;
        committedNs = System.nanoTime();
        committerNs = connection;
    }

    /** None of these admitted offsets has been stored. */
    void onRefused(Set<String> names) {
        for (String name : names) {
            Latest entry = latest.get(name);
            if (entry != null && --entry.writes == 0) {
                set(name, 0);
                latest.remove(name);
            }
        }
    }

    /** It may also be true of an offset that has just been removed. */
    boolean has(String name) {
        return latest.containsKey(name) || heldBefore.contains(name);
    }

    /** Whether all that a connection brings now was sent after the last commit. */
    boolean followsLastCommit(long connectedNs) {
        return connectedNs - committedNs > 0 || committerNs.equals(OptionalLong.of(connectedNs));
    }

    /** Whether a request for these offsets may have been sent before the last commit, which an earlier generation made. */
    boolean mayPrecedeLastGeneration(Set<String> names, Caller caller) {
        long connectedNs = caller.connectedNs();
        return newestNs.isEmpty()
                && isChecked(caller)
                && !followsLastCommit(connectedNs)
                && names.stream()
                        .map(latest::get)
                        .anyMatch(known -> known != null && !known.writerNs.equals(OptionalLong.of(connectedNs)));
    }

    /** Java's client tries again. Others may not, so they are refused only after a silence, and those with no name never. */
    private boolean isChecked(Caller caller) {
        return caller.software() == Software.JAVA || (caller.software().isNamed() && caller.wasSilentAt(committedNs));
    }

    /** Whether a request that its client would repeat may have been sent before the last commit, of whichever offsets. */
    boolean mayPrecedeLastCommit(Caller caller) {
        return caller.software() == Software.JAVA && caller.mayBeGivenUp() && caller.wasSilentAt(committedNs);
    }

    /** About what it takes on the heap. */
    long bytes() {
        return (long) ENTRY_BYTES * (latest.size() + heldBefore.size());
    }

    /** The generation fences the late commits of earlier members, and a tool that resets their offsets may not try twice. */
    void onNewGeneration() {
        newestNs = OptionalLong.empty();
        latest.values().removeIf(each -> each.isRemoved);
        latest.values().forEach(each -> {
            each.setNs = newestNs;
            each.heldNs = newestNs;
        });
    }

    /** Adds to a write what a later takeover needs. */
    Map<String, Offset> addTo(Map<String, Offset> write, long viewVersion) {
        Map<String, Offset> all = new HashMap<>(write);
        String newest = newestNs.isEmpty() ? "" : Long.toString(newestNs.getAsLong());
        all.put(NAME, new Offset(seal(), newest + "/" + committedNs + "/" + viewVersion));
        return all;
    }

    private Latest set(String name, long offset) {
        Latest entry = latest.computeIfAbsent(name, absent -> new Latest());
        checksum += (Math.max(0, offset) - entry.offset) * (name.hashCode() | 1);
        entry.offset = Math.max(0, offset);
        entry.isRemoved = offset < 0;
        entry.writes++;
        return entry;
    }

    private long seal() {
        return checksum & Long.MAX_VALUE;
    }
}
