package io.weft.protocol.net;

import java.util.List;

/** Who is at the other end of a connection, and what they may do. */
public interface Principal {
    /** The {@link #readScope} of those who may read every topic. */
    long ALL_TOPICS = 0;

    /** Stands for a {@link #readScope} that is not known. No principal has it. */
    long UNKNOWN_SCOPE = Long.MIN_VALUE;

    /** Has every right. This is what nodes are to each other, and everyone is on a cluster without security. */
    Principal TRUSTED = new Principal() {
        @Override
        public long id() {
            return 0;
        }

        @Override
        public boolean may(Right right, String name) {
            return true;
        }

        @Override
        public boolean mayAll(Right right) {
            return true;
        }
    };

    /** A stable number for this principal. A publisher belongs to the principal that opened it. */
    long id();

    /** Whose quota it draws on. It is empty for {@link #TRUSTED}, which has none. */
    default String name() {
        return "";
    }

    /** Whether the right is held for one topic or group. */
    boolean may(Right right, String name);

    /** Whether the right is held for every topic or group. */
    boolean mayAll(Right right);

    /** Whether the right may be held for some topic or group. False is certain, and true still calls for {@link #may}. */
    default boolean mayAny(Right right) {
        return true;
    }

    /** Whether it may see how many messages a topic has had. Whoever watches every group may, since that is for monitoring. */
    default boolean maySeeTopic(String topic) {
        return may(Right.READ, topic) || may(Right.PUBLISH, topic) || mayAll(Right.WATCH);
    }

    /** Whether it may see a user's name and traffic. */
    default boolean maySeeUser(String user) {
        return user.equals(name()) || mayAll(Right.WATCH);
    }

    /** Whoever can move a group could count any topic by its lag, so that takes the right to see the topics too. */
    default boolean maySeeLag(String group, List<String> topics) {
        return may(Right.GROUP, group) ? topics.stream().allMatch(this::maySeeTopic) : may(Right.WATCH, group);
    }

    /** A number that two principals share only if they may read the same topics. It is 0 if they may read all. */
    default long readScope() {
        return mayAll(Right.READ) ? ALL_TOPICS : id();
    }

    /** {@code PUBLISH} and {@code READ} are held for topics, {@code GROUP} and {@code WATCH} for groups, {@code ADMIN} for all. */
    enum Right {
        PUBLISH,
        READ,
        GROUP,
        /** To list and describe. Whoever may use a group may watch it, but only {@code --watch '*'} gives this for all. */
        WATCH,
        ADMIN,
        /** To copy all that the cluster has, as its standby, and to take over from it. It is held for all or not at all. */
        FOLLOW
    }
}
