package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.AUTHOR_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.CHANGES_PER_HOUR;
import static io.mergeq.simulator.generator.LoadParameter.DRIFT_RATE_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_DEFECT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_DURATION_S;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_INTERVAL_S;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_RATE_FACTOR;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_START_S;
import static io.mergeq.simulator.generator.LoadParameter.HOURS;

import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** How the load varies over time: periodic episodes, linear drift, and the arrivals that follow from both. */
final class Timeline {
    private final LoadDescription load;
    private final double endS;
    private final double maxRateFactor;

    Timeline(LoadDescription load) {
        this.load = load;
        this.endS = load.getValue(HOURS) * 3600;
        this.maxRateFactor =
                Math.max(1, load.getValue(EPISODE_RATE_FACTOR)) * Math.max(1, load.getValue(DRIFT_RATE_FACTOR));
    }

    /** Draws up to {@code maxCount} arrival times of the Poisson process, by thinning one of constant rate. */
    double[] drawArrivalsS(Sampler sampler, int maxCount) {
        double meanGapS = 3600 / (load.getValue(CHANGES_PER_HOUR) * maxRateFactor);
        return DoubleStream.iterate(
                        sampler.drawExponential(meanGapS),
                        timeS -> timeS < endS,
                        timeS -> timeS + sampler.drawExponential(meanGapS))
                .filter(timeS -> sampler.drawBoolean(getRateFactor(timeS) / maxRateFactor))
                .map(Sampler::roundToThousandths)
                .limit(maxCount)
                .toArray();
    }

    boolean isInEpisode(double timeS) {
        double elapsedS = timeS - load.getValue(EPISODE_START_S);
        return elapsedS >= 0 && elapsedS % load.getValue(EPISODE_INTERVAL_S) < load.getValue(EPISODE_DURATION_S);
    }

    /** Returns the failure wave at {@code timeS}, or null outside episodes and in a load without waves. */
    @Nullable
    FailureWave findFailureWave(double timeS) {
        if (load.getValue(EPISODE_DEFECT_RATE) == 0 || !isInEpisode(timeS)) {
            return null;
        }
        int episodeIndex = (int) ((timeS - load.getValue(EPISODE_START_S)) / load.getValue(EPISODE_INTERVAL_S));
        FailureWave.Scope[] scopes = FailureWave.Scope.values();
        return new FailureWave(scopes[episodeIndex % scopes.length], episodeIndex % load.getInteger(AUTHOR_COUNT));
    }

    double getElapsedFraction(double timeS) {
        return timeS / endS;
    }

    /** Returns a multiplier that moves linearly from 1 at the start to the value of {@code finalFactor} at the end. */
    double getDriftFactor(LoadParameter finalFactor, double timeS) {
        return 1 + (load.getValue(finalFactor) - 1) * getElapsedFraction(timeS);
    }

    private double getRateFactor(double timeS) {
        return getDriftFactor(DRIFT_RATE_FACTOR, timeS) * (isInEpisode(timeS) ? load.getValue(EPISODE_RATE_FACTOR) : 1);
    }
}
