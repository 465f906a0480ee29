package io.weft.core.lag;

import io.weft.core.context.Cluster;
import io.weft.core.context.ShardRouter;
import io.weft.core.topicindex.IndexPlan;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.TopicIndexClient;

/** What the lag service asks, and draws on. All of it belongs to the service's loop. */
record LagSources(
        Cluster cluster, ShardRouter shards, TopicFollower topics, TopicIndexClient index, MemoryShare memory) {
    /** Less than a client waits for one node. */
    static final long TIMEOUT_NS = 3_000_000_000L;

    /** Where the last trim ended that was forced past the index, as of one of its answers, or 0. */
    long skippedTo(Answer answer) {
        IndexPlan plan = IndexPlan.in(cluster.view());
        return plan.skippedTo() > 0 || plan.countedFrom() != answer.countedFrom() ? answer.countedFrom() : 0;
    }
}
