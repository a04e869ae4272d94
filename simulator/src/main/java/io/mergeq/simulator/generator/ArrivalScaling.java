package io.mergeq.simulator.generator;

import java.util.List;

/**
 * Maps commit times to submission times. Every {@value #BLOCK_SIZE}th commit arrives when the generator's Poisson
 * process says, which removes the history's slow variation in rate. Between two such commits the gaps keep their
 * proportions, which preserves bursts.
 */
final class ArrivalScaling {
    private static final int BLOCK_SIZE = 100;

    private ArrivalScaling() {}

    /** Returns one time per commit, in ascending order. {@code poissonArrivalsS} has at least as many elements. */
    static double[] scaleArrivalsS(List<ImportedCommit> commits, double[] poissonArrivalsS) {
        double[] historyS = new double[commits.size()];
        for (int index = 1; index < historyS.length; index++) {
            // Commit times have a resolution of one second and need not ascend.
            long gapS =
                    commits.get(index).committedAtS() - commits.get(index - 1).committedAtS();
            historyS[index] = historyS[index - 1] + Math.max(1, gapS);
        }
        double[] arrivalsS = new double[historyS.length];
        for (int index = 0; index < arrivalsS.length; index++) {
            int first = index - index % BLOCK_SIZE;
            int last = Math.min(first + BLOCK_SIZE, arrivalsS.length - 1);
            double fraction =
                    index == first ? 0 : (historyS[index] - historyS[first]) / (historyS[last] - historyS[first]);
            arrivalsS[index] = Sampler.roundToThousandths(
                    poissonArrivalsS[first] + fraction * (poissonArrivalsS[last] - poissonArrivalsS[first]));
        }
        return arrivalsS;
    }
}
