package io.weft.core.topic;

/** How many topics and partitions a user may create. It is asked within the root's commands, so it reads only replicated state. */
public interface OwnerLimit {
    OwnerLimit NONE = new OwnerLimit() {
        @Override
        public boolean allowsTopic(String user, int owned, int free, int topicsMax) {
            return true;
        }

        @Override
        public boolean allowsPartitions(String user, long owned, int wanted, long free, int limit) {
            return true;
        }
    };

    /** Whether a user who has so many may have another, while {@code free} of {@code topics.max} are left. */
    boolean allowsTopic(String user, int owned, int free, int topicsMax);

    /** Whether a user who has so many partitions may have {@code wanted} more, while {@code free} of the limit are left. */
    boolean allowsPartitions(String user, long owned, int wanted, long free, int limit);
}
