package io.weft.cli.bench;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The publishers that one thread drives.
 *
 * @param shares each one's part of the whole rate of messages
 * @param batches how many of each one's messages fall due together
 */
record PublisherCrowd(double[] shares, int[] batches) {
    /** Deals the publishers out, heaviest first, each to the thread with the least load so far. */
    static List<PublisherCrowd> deal(Workload workload, int threads) {
        double[] weights = Weighted.zipf(workload.get(Workload.PUBLISHERS), workload.get(Workload.SKEW));
        double total = Arrays.stream(weights).sum();
        double[] loads = new double[threads];
        IntStream.Builder[] dealt = new IntStream.Builder[threads];
        Arrays.setAll(dealt, unused -> IntStream.builder());
        for (int rank = 0; rank < weights.length; rank++) {
            int lightest = 0;
            for (int i = 1; i < threads; i++) {
                lightest = loads[i] < loads[lightest] ? i : lightest;
            }
            loads[lightest] += weights[rank];
            dealt[lightest].add(rank);
        }
        return Arrays.stream(dealt)
                .map(ranks -> ranks.build().toArray())
                .map(ranks -> new PublisherCrowd(
                        Arrays.stream(ranks)
                                .mapToDouble(rank -> weights[rank] / total)
                                .toArray(),
                        Arrays.stream(ranks).map(workload::batchOf).toArray()))
                .toList();
    }

    double share() {
        return Arrays.stream(shares).sum();
    }

    /** How often each has something due, relative to the others. */
    double[] frequencies() {
        return IntStream.range(0, shares.length)
                .mapToDouble(i -> shares[i] / batches[i])
                .toArray();
    }

    double meanBatch() {
        return share() / Arrays.stream(frequencies()).sum();
    }
}
