package io.mergeq.simulator.generator;

import java.util.Arrays;
import java.util.List;

/** The distribution of a {@link LoadParameter} that has another value for each seed. */
public sealed interface ValueDistribution {
    /** Returns the value at {@code quantile}, which is at least 0 and less than 1. */
    double getValue(double quantile);

    record Uniform(double minimum, double maximum) implements ValueDistribution {
        @Override
        public double getValue(double quantile) {
            return minimum + (maximum - minimum) * quantile;
        }
    }

    record UniformInteger(int count) implements ValueDistribution {
        @Override
        public double getValue(double quantile) {
            return Math.floor(count * quantile);
        }
    }

    record Choice(List<Double> values) implements ValueDistribution {
        static Choice of(double... values) {
            return new Choice(Arrays.stream(values).boxed().toList());
        }

        @Override
        public double getValue(double quantile) {
            return values.get((int) (values.size() * quantile));
        }
    }
}
