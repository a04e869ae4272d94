package io.mergeq.simulator.generator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Seeded draws. They use {@link Random} and {@link StrictMath}, whose results do not depend on the platform. */
final class Sampler {
    private final Random random;

    /** Creates the sampler with number {@code stream} among the independent samplers of {@code seed}. */
    Sampler(long seed, long stream) {
        // Random alone gives correlated first draws for adjacent seeds.
        this.random = new Random(mixBits(mixBits(seed) + stream));
    }

    boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    /** Like {@link #drawBoolean}, but consumes no value if {@code probability} is 0, so that later draws stay the same. */
    boolean drawIfEnabled(double probability) {
        return probability > 0 && drawBoolean(probability);
    }

    int drawIndex(int size) {
        return random.nextInt(size);
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(drawIndex(elements.size()));
    }

    <T> List<T> drawPermutation(List<T> elements) {
        List<T> permutation = new ArrayList<>(elements);
        Collections.shuffle(permutation, random);
        return permutation;
    }

    double drawUniform(double minimum, double maximum) {
        return minimum + (maximum - minimum) * random.nextDouble();
    }

    double drawGaussian() {
        return random.nextGaussian();
    }

    double drawExponential(double mean) {
        return -mean * StrictMath.log(1 - random.nextDouble());
    }

    /** Draws from the geometric distribution on 1, 2, 3 and so on. */
    int drawGeometric(double mean) {
        return 1 + (int) drawExponential(-1 / StrictMath.log(1 - 1 / mean));
    }

    /** Maps a standard normal value to a log-normal multiplier with mean 1. */
    static double toLogNormal(double gaussian, double sigma) {
        return StrictMath.exp(sigma * gaussian - sigma * sigma / 2);
    }

    static double roundToThousandths(double value) {
        return Math.rint(value * 1000) / 1000;
    }

    private static long mixBits(long value) {
        return new SplittableRandom(value).nextLong();
    }
}
