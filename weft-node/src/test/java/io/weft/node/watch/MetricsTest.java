package io.weft.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.weft.client.TopicTotal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MetricsTest {
    /** A gauge of free space hangs with its disk. Loops record, and add and remove meters as shards move. */
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aScrapeThatHangsHoldsUpNoLoop() {
        PrometheusMeterRegistry registry = Metrics.newRegistry();
        Timer timer = registry.timer("weft.store.sync");
        CompletableFuture<Boolean> reached = new CompletableFuture<>();
        CompletableFuture<Integer> value = new CompletableFuture<>();
        Gauge.builder("weft.shard.holds", () -> {
                    reached.complete(true);
                    return value.join();
                })
                .tag("shard", "1")
                .register(registry);
        CompletableFuture<String> scrape = CompletableFuture.supplyAsync(registry::scrape);
        reached.join();

        timer.record(Duration.ofMillis(1));
        registry.counter("weft.store.moves").increment();
        registry.remove(
                Gauge.builder("weft.shard.holds", () -> 2).tag("shard", "2").register(registry));
        value.complete(7);

        assertThat(scrape.join()).contains("weft_shard_holds{shard=\"1\"} 7");
    }

    @Test
    void aTopicsTotalThatMayBeTooLowIsMarked() {
        Survey.Totals totals =
                new Survey.Totals(0, Map.of("trimmed", new TopicTotal(5, false), "whole", new TopicTotal(9, true)));

        String scrape = Metrics.scrapeCluster(Optional.empty(), new Survey.Consumption(List.of(), Map.of(), totals));

        assertThat(scrape.lines())
                .contains(
                        "weft_topic_messages_total{topic=\"trimmed\"} 5.0",
                        "weft_topic_inexact{topic=\"trimmed\"} 1.0",
                        "weft_topic_messages_total{topic=\"whole\"} 9.0",
                        "weft_topic_inexact{topic=\"whole\"} 0.0");
    }
}
