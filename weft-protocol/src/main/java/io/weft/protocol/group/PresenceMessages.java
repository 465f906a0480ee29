package io.weft.protocol.group;

import io.weft.protocol.group.GroupMessages.GroupRequest;
import io.weft.protocol.group.GroupMessages.KeepMember;
import io.weft.protocol.group.GroupMessages.News;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** Requests about who a group's members are, and how they fare. They go the same way as {@link GroupMessages}. */
public final class PresenceMessages {
    public static final int MAX_LABEL_CHARS = 100;

    private static final int FIRST_RELEASE = 6;

    private PresenceMessages() {}

    /** Whether it can be a member's name or host. */
    public static boolean isValidLabel(String label) {
        return label.isEmpty() || (label.length() <= MAX_LABEL_CHARS && GroupMessages.isValidName(label));
    }

    /**
     * What a member says of itself. Its shard does not record it.
     *
     * @param number rises with each, so that a delayed copy does not replace a later one
     * @param host if it is empty, the node that takes the request puts in the sender's address
     * @param idleMs how long ago its application last polled
     * @param hung whether that is longer than the application has allowed itself
     */
    @Sized
    public record Presence(long number, String name, String host, long idleMs, boolean hung) {
        public Presence {
            if (!isValidLabel(name) || !isValidLabel(host) || idleMs < 0 || idleMs > Long.MAX_VALUE / 2) {
                throw new IllegalArgumentException("a member's name, host or time is not valid");
            }
        }

        public Presence from(String address) {
            return host.isEmpty() ? new Presence(number, name, address, idleMs, hung) : this;
        }
    }

    /** A heartbeat that also says how the member fares. One that is hung is dropped as soon as another could take its slots. */
    @Tag(0x64D1B83A)
    public record KeepPresent(KeepMember keep, Presence presence) implements GroupRequest<News> {
        @Override
        public String group() {
            return keep.group();
        }

        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    @Tag(0x1D7E6C52)
    public record DescribeMembers(String group) implements GroupRequest<MemberReports> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /**
     * @param members without clients of release 0.5, and members that have sent no heartbeat since their shard moved
     * @param skipped the positions that they pass over, in order
     * @param restarts how many members have lately left, one after another, with the group's lowest position unmoved
     */
    public record MemberReports(List<MemberReport> members, long[] skipped, int restarts) {}

    /** {@code sinceProgressMs} is the time since it last moved a position, or else since it joined or its shard moved. */
    @Sized
    public record MemberReport(long member, Presence presence, long sinceProgressMs) {}
}
