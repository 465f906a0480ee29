package io.weft.cli.bench;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws indexes in proportion to their weights, in constant time, by the alias method. */
final class Weighted {
    private final double[] keep;
    private final int[] alias;

    Weighted(double[] weights) {
        int size = weights.length;
        double mean = Arrays.stream(weights).sum() / size;
        keep = Arrays.stream(weights).map(weight -> weight / mean).toArray();
        alias = IntStream.range(0, size).toArray();
        int[] light = new int[size];
        int[] heavy = new int[size];
        int lights = 0;
        int heavies = 0;
        for (int i = 0; i < size; i++) {
            if (keep[i] < 1) {
                light[lights++] = i;
            } else {
                heavy[heavies++] = i;
            }
        }
        while (lights > 0 && heavies > 0) {
            int taker = light[--lights];
            int giver = heavy[heavies - 1];
            alias[taker] = giver;
            keep[giver] -= 1 - keep[taker];
            if (keep[giver] < 1) {
                light[lights++] = heavy[--heavies];
            }
        }
    }

    /** The weights of Zipf's law, heaviest first. */
    static double[] zipf(int size, double exponent) {
        return IntStream.rangeClosed(1, size)
                .mapToDouble(rank -> Math.pow(rank, -exponent))
                .toArray();
    }

    int draw(SplittableRandom random) {
        if (keep.length == 1) {
            return 0;
        }
        double point = random.nextDouble() * keep.length;
        int index = (int) point;
        return point - index < keep[index] ? index : alias[index];
    }
}
