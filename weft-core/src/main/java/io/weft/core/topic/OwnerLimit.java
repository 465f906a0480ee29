package io.weft.core.topic;

/** How many topics a user may create. It is asked within the root's commands, so it reads only replicated state. */
public interface OwnerLimit {
    /** Whether a user who has so many may have another, while {@code free} of {@code topics.max} are left. */
    boolean allowsTopic(String user, int owned, int free, int topicsMax);
}
