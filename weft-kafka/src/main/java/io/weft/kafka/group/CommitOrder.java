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
     * the newest connection was made, after {@link #REWOUND} if an offset was moved back in this generation.
     */
    private static final String NAME = "#order";

    private static final String REWOUND = "<";

    private final Map<String, Latest> latest = new HashMap<>();
    private long checksum;
    private long newestNs;
    private boolean rewound;

    private static final class Latest {
        long offset;
        long setNs;
        OptionalLong rewoundNs = OptionalLong.empty();

        boolean refuses(long wanted, long connectedNs) {
            return wanted < offset
                    ? connectedNs - setNs < 0
                    : wanted > offset && connectedNs - rewoundNs.orElse(connectedNs) < 0;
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
        newestNs = left.offset() == seal() && time.matches("-?\\d{1,18}") ? Long.parseLong(time) : System.nanoTime();
        for (Latest each : latest.values()) {
            each.setNs = newestNs;
            each.rewoundNs = rewound ? OptionalLong.of(newestNs) : OptionalLong.empty();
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
            set(name, offset.offset()).setNs = known == null ? connectedNs : later(known.setNs, connectedNs);
        });
        newestNs = later(newestNs, connectedNs);
        return true;
    }

    /** New members have read the offsets, so they may move them forward on any connection. */
    void onNewMembers() {
        rewound = false;
        latest.values().forEach(each -> each.rewoundNs = OptionalLong.empty());
    }

    /** Adds to a write what a later takeover needs. */
    Map<String, Offset> addTo(Map<String, Offset> write) {
        Map<String, Offset> all = new HashMap<>(write);
        all.put(NAME, new Offset(seal(), (rewound ? REWOUND : "") + newestNs));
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

    private static long later(long oneNs, long otherNs) {
        return oneNs - otherNs < 0 ? otherNs : oneNs;
    }
}
