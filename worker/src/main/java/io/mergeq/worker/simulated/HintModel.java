package io.mergeq.worker.simulated;

import io.mergeq.api.simulation.SimulatedHints;
import io.mergeq.core.model.BuildRequest.TreeChange;
import io.mergeq.core.model.ChangeId;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Computes the hints of a failed simulated build. A defect's errors are the same in every build, so repeating a build
 * does not correct a missing or wrong hint.
 *
 * @param tree the changes of the build that had not landed at its funding
 * @param getHashId returns the id of a change in the workload
 */
record HintModel(SimulatedHints hints, long seed, List<TreeChange> tree, Function<TreeChange, String> getHashId) {
    /**
     * @param failureKey identifies the defect, or the build if it failed without one
     * @param causes the changes that the failure needs; without any, a hint can only be wrong
     */
    List<ChangeId> computeHints(String failureKey, List<String> causes) {
        if (computeDraw(failureKey, "(present)") >= hints.rate()) {
            return List.of();
        }
        boolean isWrong = computeDraw(failureKey, "(wrong)") < hints.errorRate();
        return tree.stream()
                .filter(change -> causes.contains(change.id().value()) != isWrong)
                .map(change -> new Candidate(change.id(), computeDraw(failureKey, getHashId.apply(change))))
                .sorted(Comparator.comparingDouble(Candidate::draw))
                .limit(isWrong ? 1 : causes.size())
                .map(Candidate::id)
                .toList();
    }

    private double computeDraw(String failureKey, String purpose) {
        return BuildDraws.computeFraction(seed + ":hint:" + failureKey + ":" + purpose);
    }

    private record Candidate(ChangeId id, double draw) {}
}
