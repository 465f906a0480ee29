package io.weft.kafka.group;

import io.weft.client.GroupInfo.Offset;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Keeps a commit that was left on an abandoned connection from undoing a later one. An offset moves back only through the
 * connection that last set it or a newer one, and forward only through the one that last moved it back or a newer one. If
 * someone else has set it, the connection must be newer than the takeover. It has an entry for each partition at most.
 * Times are {@link System#nanoTime}.
 */
final class CommitOrder {
    /**
     * Stored with each write. Its offset tells whether this process left the group's offsets as they are. Its note is when
     * the newest connection was made, after {@link #REWOUND} if an offset was moved back in this generation. It is empty if nobody has
     * committed since the last member left.
     */
    private static final String NAME = "#order";

    private static final String REWOUND = "<";

    private static final int ENTRY_BYTES = 192;

    private final Map<String, Latest> latest = new HashMap<>();
    private long checksum;
    private OptionalLong newestNs;
    private boolean rewound;

    private static final class Latest {
        long offset;
        OptionalLong setNs = OptionalLong.empty();
        OptionalLong rewoundNs = OptionalLong.empty();

        boolean refuses(long wanted, long connectedNs) {
            OptionalLong leastNs = wanted < offset ? setNs : rewoundNs;
            return wanted != offset && connectedNs - leastNs.orElse(connectedNs) < 0;
        }
    }

    /** {@code process} is a number that this run of this listener drew at random. */
    CommitOrder(long process, Map<String, Offset> stored) {
        checksum = process;
        Map<String, Offset> committed = new HashMap<>(stored);
        committed.keySet().removeIf(name -> name.startsWith("#"));
        committed.forEach((name, offset) -> set(name, offset.offset()));
        Offset left = stored.getOrDefault(NAME, new Offset(-1, ""));
        rewound = left.note().startsWith(REWOUND);
        String time = left.note().replace(REWOUND, "");
        boolean own = left.offset() == seal() && time.matches("-?\\d{1,18}");
        newestNs = left.offset() >= 0 && time.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(own ? Long.parseLong(time) : System.nanoTime());
        for (Latest each : latest.values()) {
            each.setNs = newestNs;
            each.rewoundNs = rewound ? newestNs : OptionalLong.empty();
        }
    }

    /** Notes the offsets and returns true, unless one of them may be stale. */
    boolean admit(Map<String, Offset> offsets, long connectedNs) {
        for (Map.Entry<String, Offset> entry : offsets.entrySet()) {
            Latest known = latest.get(entry.getKey());
            if (known != null && known.refuses(entry.getValue().offset(), connectedNs)) {
                return false;
            }
        }
        offsets.forEach((name, offset) -> {
            Latest known = latest.get(name);
            if (known != null && offset.offset() < known.offset) {
                known.rewoundNs = OptionalLong.of(connectedNs);
                rewound = true;
            }
            Latest entry = set(name, offset.offset());
            entry.setNs = later(entry.setNs, connectedNs);
        });
        newestNs = later(newestNs, connectedNs);
        return true;
    }

    /** About what it takes on the heap. */
    long bytes() {
        return (long) ENTRY_BYTES * latest.size();
    }

    /** New members have read the offsets, so they may move them forward on any connection. */
    void onNewMembers() {
        rewound = false;
        latest.values().forEach(each -> each.rewoundNs = OptionalLong.empty());
    }

    /** The generation fences the members' late commits, and a tool that resets their offsets may not try twice. */
    void onNoMembers() {
        onNewMembers();
        newestNs = OptionalLong.empty();
        latest.values().forEach(each -> each.setNs = newestNs);
    }

    /** Adds to a write what a later takeover needs. */
    Map<String, Offset> addTo(Map<String, Offset> write) {
        Map<String, Offset> all = new HashMap<>(write);
        all.put(NAME, new Offset(seal(), newestNs.isEmpty() ? "" : (rewound ? REWOUND : "") + newestNs.getAsLong()));
        return all;
    }

    private Latest set(String name, long offset) {
        Latest entry = latest.computeIfAbsent(name, absent -> new Latest());
        checksum += (offset - entry.offset) * (name.hashCode() | 1);
        entry.offset = offset;
        return entry;
    }

    private long seal() {
        return checksum & Long.MAX_VALUE;
    }

    private static OptionalLong later(OptionalLong knownNs, long otherNs) {
        return knownNs.orElse(otherNs) - otherNs > 0 ? knownNs : OptionalLong.of(otherNs);
    }
}
