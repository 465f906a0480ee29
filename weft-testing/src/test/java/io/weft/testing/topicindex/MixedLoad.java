package io.weft.testing.topicindex;

import io.weft.client.BatchCallback;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Batches of every shape that indexers tell apart: single messages, one slot, one partition, one topic and several topics. */
public final class MixedLoad implements BatchCallback {
    /** Routing numbers that differ by this have one partition, if there are up to 8, and many slots. */
    private static final int SAME_PARTITION = 840;

    private final SimCluster cluster;
    private final SplittableRandom random;
    private final Publisher publisher;
    private final int topics;
    private int unanswered;

    public MixedLoad(SimCluster cluster, int topics) {
        this.cluster = cluster;
        this.topics = topics;
        this.random = cluster.world().random().split();
        this.publisher = cluster.await(
                cluster.client("load-" + cluster.world().nowNs()).publisher().openAsync());
    }

    public static String topic(int number) {
        return "topic-" + number;
    }

    /** One every 4 ms, and then it waits for them all. */
    public void publish(int batches) {
        send(batches);
        cluster.world().runUntil("every batch has an outcome", Duration.ofSeconds(120), () -> unanswered == 0);
    }

    public void send(int batches) {
        for (int i = 0; i < batches; i++) {
            unanswered += publisher.tryPublish(anyBatch(), this) ? 1 : 0;
            cluster.world().run(Duration.ofMillis(4));
        }
    }

    @Override
    public void onOrdered(long firstPosition, int messages) {
        unanswered--;
    }

    @Override
    public void onFailed(PublishException cause, int messages) {
        unanswered--;
    }

    private MessageBatch anyBatch() {
        MessageBatch batch = publisher.newBatch();
        int shape = random.nextInt(5);
        String topic = anyTopic();
        int first = random.nextInt(SAME_PARTITION);
        for (int left = shape == 0 ? 1 : 2 + random.nextInt(20); left > 0; left--) {
            int routing = shape < 2
                    ? first
                    : shape == 2 ? first + SAME_PARTITION * random.nextInt(1000) : random.nextInt(1 << 30);
            long timestampMs = cluster.world().nowNs() / 1_000_000 + random.nextInt(200);
            byte[] value = new byte[random.nextInt(200)];
            batch.add(shape == 4 ? anyTopic() : topic, routing, timestampMs, null, List.of(), value, 0, value.length);
        }
        return batch;
    }

    private String anyTopic() {
        return topic((int) (topics * Math.pow(random.nextDouble(), 2)));
    }
}
