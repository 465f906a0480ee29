package io.weft.core.broker;

import io.weft.core.context.Cluster;
import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What lanes and the root say to each other about topics. */
public final class TopicRegistration {
    private TopicRegistration() {}

    /**
     * Creates the topics that are missing and fit, as those of a user or of nobody.
     *
     * @param viewVersion the sender's, or 0 before format 5. It may be a late copy, so it creates no topic that was deleted after that
     */
    @Tag(0xA907F9C7)
    public record RegisterTopics(
            List<String> topics,
            int quota,
            @Added String owner,
            @Added @Since(5) long viewVersion,
            @Added @Since(7) boolean unlessWithheld)
            implements Request<Registered> {
        public static RegisterTopics of(List<String> topics, int quota, String owner, ClusterView view) {
            return new RegisterTopics(topics, quota, owner, view.version(), false);
        }

        /** The same, but it creates no topic whose name is withheld. */
        public RegisterTopics heedingWithheld() {
            return new RegisterTopics(topics, quota, owner, viewVersion, true);
        }
    }

    /**
     * @param topics empty if all fit and room is left, and otherwise those of the request that exist. Before format 5, every topic
     * @param conditional the conditional ones among those, or else among those of the request
     * @param full whether they did not all fit or no room is left, which the list cannot say in a cluster without topics
     * @param deleted the request's deleted conditional topics, which only an admin creates again
     * @param unsettled the request's topics that must be asked about again, since their deletion is not settled or is news to the sender
     * @param existing if it is full, from format 5 on: the id of every topic
     */
    public record Registered(
            List<String> topics,
            @Added List<String> conditional,
            @Added boolean full,
            @Added List<String> deleted,
            @Added List<String> unsettled,
            @Added long[] existing) {
        boolean hasRoom() {
            return !full && topics.isEmpty();
        }
    }

    /** For a lane that would otherwise register many topics one by one. */
    @Tag(0x70C1A0F1)
    public record AskLiveTopics() implements Request<LiveTopics> {
        @Override
        public int release() {
            return 6;
        }
    }

    /** The topics that take plain batches, as of a time when the last {@link TopicsDeleted} had this version, or 0. */
    public record LiveTopics(long deletion, List<String> names) {}

    /** Fails unless a broker has heard of a {@link TopicsDeleted}, and its shards have answered for the batches that it accepted before. */
    @Tag(0x70C1A026)
    public record AskDrained(long viewVersion, long[] topics) implements Request<Drained> {
        @Override
        public int release() {
            return 5;
        }
    }

    /** The ids of the topics asked about that have such a batch which a shard holds behind a gap. */
    public record Drained(long[] held) {
        static Drained of(LongStream held) {
            return new Drained(held.distinct().toArray());
        }
    }

    /**
     * A fact of the view, by which nodes notice that what they know of the topics is out of date.
     *
     * @param topics all that were deleted since the fact had the version {@code previous}, or none if it does not say
     */
    @Tag(0xAF734E35)
    public record TopicsDeleted(
            long viewVersion, @Added long previous, @Added List<String> topics) {
        private static final int MOST_NAMED = 64;

        /** The next fact after this view's. */
        public static TopicsDeleted of(ClusterView view, List<String> topics) {
            return view.hasFormat(6) && topics.size() <= MOST_NAMED
                    ? new TopicsDeleted(view.version(), versionIn(view), topics)
                    : new TopicsDeleted(view.version(), 0, List.of());
        }

        /** It is 0 before the first deletion. */
        public static long versionIn(ClusterView view) {
            TopicsDeleted latest = view.fact(TopicsDeleted.class);
            return latest == null ? 0 : latest.viewVersion;
        }

        /** Runs a task now, and after each deletion. */
        public static void follow(Cluster cluster, Runnable task) {
            task.run();
            cluster.onChange(new Runnable() {
                private @Nullable TopicsDeleted known = cluster.view().fact(TopicsDeleted.class);

                @Override
                public void run() {
                    TopicsDeleted latest = cluster.view().fact(TopicsDeleted.class);
                    if (!Objects.equals(latest, known)) {
                        known = latest;
                        task.run();
                    }
                }
            });
        }
    }
}
