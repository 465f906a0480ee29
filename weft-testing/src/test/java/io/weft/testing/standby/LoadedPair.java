package io.weft.testing.standby;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;

import io.weft.client.BatchCallback;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Two sites of three nodes on thin links, and publishers at the primary's that offer messages at random moments. Nobody reads. */
final class LoadedPair {
    static final int MESSAGE_BYTES = 16 << 10;

    final Sites sites;

    /** What the primary's links can send beside its own copies, and the standby's can take, whichever is less. */
    final double limitBytesPerS;

    private final long linkBytesPerS;
    private final double bytesPerS;
    private final SplittableRandom random;
    private final List<Publisher> publishers;
    private final Weft operator;
    private final LongArrayList waitsNs = new LongArrayList();

    /** The standby's lag, about every 100 ms. */
    final LongArrayList lagsMs = new LongArrayList();

    /** A node takes in each byte's two copies, so three carry one and a half links. That is the peak. */
    LoadedPair(long seed, long linkBytesPerS, double shareOfPeak, String segmentBytes) {
        SimCluster east = new SimCluster(seed, 1)
                .set("segment.bytes", segmentBytes)
                .set("shard.checkpoint.time", "10s")
                .set("index.cache.bytes", "16MiB")
                .set("root.snapshot.entries", "8192")
                .set("index.page.spans", "64");
        this.sites = new Sites(east, 1);
        this.linkBytesPerS = linkBytesPerS;
        this.limitBytesPerS = 1.5 * linkBytesPerS;
        this.bytesPerS = shareOfPeak * limitBytesPerS;
        this.random = new SplittableRandom(seed);
        shape(east.start());
        this.publishers = Stream.generate(() -> sites.publisher(east)).limit(12).toList();
        this.operator = sites.client(sites.west);
    }

    double bytesPerS() {
        return bytesPerS;
    }

    void startStandby() {
        shape(sites.west);
        sites.west.init().ids().forEach(sites.west::start);
    }

    private void shape(SimCluster cluster) {
        cluster.machines().forEach(machine -> sites.world.network().shape(machine, linkBytesPerS));
    }

    /** Returns the p99 of the acknowledgements that came meanwhile, in milliseconds. */
    double run(Duration time) {
        forget();
        for (long left = time.toMillis(); left > 0; left -= 100) {
            step();
        }
        return p99Ms();
    }

    /** Runs until the standby is within 2 s, and returns the seconds. It gives up after so many. */
    double catchUp(int mostSeconds) {
        forget();
        int steps = 0;
        for (; steps < 10 * mostSeconds && (lagsMs.isEmpty() || lagsMs.getLong(lagsMs.size() - 1) >= 2000); steps++) {
            step();
        }
        return steps / 10.0;
    }

    double p99Ms() {
        waitsNs.sort(null);
        return waitsNs.isEmpty() ? 0 : waitsNs.getLong(waitsNs.size() * 99 / 100) / 1e6;
    }

    long worstLagMs() {
        return lagsMs.longStream().max().orElseThrow();
    }

    private void forget() {
        waitsNs.clear();
        lagsMs.clear();
    }

    private void step() {
        double gapNs = 1e9 * MESSAGE_BYTES / bytesPerS;
        for (double atNs = gapNs * random.nextExponential(); atNs < 1e8; atNs += gapNs * random.nextExponential()) {
            sites.world.after(ofNanos((long) atNs), this::publish);
        }
        operator.admin().status().thenAccept(report -> {
            if (report.pairing() != null && report.pairing().behindMs() >= 0) {
                lagsMs.add(report.pairing().behindMs());
            }
        });
        sites.world.run(ofMillis(100));
    }

    private void publish() {
        long sentNs = sites.world.nowNs();
        Publisher publisher = publishers.get(random.nextInt(publishers.size()));
        MessageBatch batch = publisher.newBatch();
        batch.add("orders", null, new byte[MESSAGE_BYTES]);
        publisher.tryPublish(batch, new BatchCallback() {
            @Override
            public void onOrdered(long position, int count) {
                waitsNs.add(sites.world.nowNs() - sentNs);
            }

            @Override
            public void onFailed(PublishException cause, int count) {
                throw new AssertionError(cause);
            }
        });
    }
}
