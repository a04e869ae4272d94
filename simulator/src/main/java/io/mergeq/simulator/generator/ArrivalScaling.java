package io.mergeq.simulator.generator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Maps commit times to submission times. Every {@value #BLOCK_SIZE}th commit arrives when the generator's Poisson
 * process says, which removes the history's slow variation in rate. Between two such commits the gaps keep their
 * proportions, which preserves bursts.
 */
final class ArrivalScaling {
    private static final int BLOCK_SIZE = 100;

    /** The submission of the commit at {@code commitIndex} to one copy of the repository. */
    record Arrival(int commitIndex, int copyIndex, double submitS) {}

    private ArrivalScaling() {}

    /** Gives each of {@code copyCount} copies a consecutive part of {@code commits}, and returns all arrivals in order of time. */
    static List<Arrival> drawArrivals(
            List<ImportedCommit> commits, double[] poissonArrivalsS, int copyCount, Sampler sampler) {
        int[] copyIndexes = IntStream.generate(() -> sampler.drawIndex(copyCount))
                .limit(commits.size())
                .toArray();
        List<Arrival> arrivals = new ArrayList<>();
        for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
            int selectedCopy = copyIndex;
            double[] copyArrivalsS = IntStream.range(0, copyIndexes.length)
                    .filter(index -> copyIndexes[index] == selectedCopy)
                    .mapToDouble(index -> poissonArrivalsS[index])
                    .toArray();
            for (double submitS : scaleArrivalsS(
                    commits.subList(arrivals.size(), arrivals.size() + copyArrivalsS.length), copyArrivalsS)) {
                arrivals.add(new Arrival(arrivals.size(), copyIndex, submitS));
            }
        }
        arrivals.sort(Comparator.comparingDouble(Arrival::submitS));
        return arrivals;
    }

    /** Returns one time per commit, in ascending order. {@code poissonArrivalsS} has at least as many elements. */
    private static double[] scaleArrivalsS(List<ImportedCommit> commits, double[] poissonArrivalsS) {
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
