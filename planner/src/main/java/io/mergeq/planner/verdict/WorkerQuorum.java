package io.mergeq.planner.verdict;

import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * Matching failures with one change on several workers that had each passed before. In a large farm in which few builds fail, those workers
 * cannot all have broken, so the failures need no later pass of any of them. A worker with one slot could show such a pass only
 * after a further build. See journal/worker-quorum.md.
 */
final class WorkerQuorum {
    /** The accepted value of the product of the failures' {@linkplain WorkerHistory#getFailureRate rates}, which are upper bounds. */
    private static final double MAX_ERROR_PROBABILITY = 1e-3;

    private static final int MIN_WORKER_COUNT = 3;

    /** The other members may be builds of dependents. */
    private static final int MIN_OWN_FAILURE_COUNT = 2;

    /** A larger quorum is not worth its builds. */
    private static final int MAX_PLANNED_WORKER_COUNT = 5;

    private final WorkerHistory workers;
    private final List<BuildFailure> members = new ArrayList<>();
    private double errorProbability = 1;

    /** Creates the quorum of a change without failures. */
    WorkerQuorum(WorkerHistory workers) {
        this.workers = workers;
    }

    /** Collects those of {@code failures} that are like {@code first}, until they suffice. */
    WorkerQuorum(WorkerHistory workers, CountedFailures failures, BuildFailure first) {
        this(workers);
        Set<String> workerNames = new HashSet<>();
        Set<PendingChange> dependents = new HashSet<>();
        for (Iterator<BuildFailure> candidates = failures.streamRepetitions().iterator();
                !isComplete() && candidates.hasNext(); ) {
            BuildFailure failure = candidates.next();
            PendingChange head = failure.build().getHead();
            boolean isOwn = head == failures.getChange();
            if (!isOwn && members.size() < MIN_OWN_FAILURE_COUNT) {
                return;
            }
            double rate = workers.getFailureRate(failure);
            // The failures of one dependent count once, because its own defect may cause them all.
            if (rate < 1
                    && failure.hasCommonFailedTarget(first)
                    && failures.mayRepeatTests(first, failure)
                    && workerNames.add(failure.getWorkerName())
                    && (isOwn || dependents.add(head))) {
                members.add(failure);
                errorProbability *= rate;
            }
        }
    }

    List<BuildFailure> getMembers() {
        return members;
    }

    boolean isComplete() {
        return suffices(members.size(), errorProbability);
    }

    /** Returns the number of further failures that are worth funding to complete the quorum. It is 0 if too many are missing. */
    int countMissingFailures() {
        double rate = workers.estimateFailureRate();
        for (int count = 0; workers.hasMostlySingleSlots() && count <= MAX_PLANNED_WORKER_COUNT; count++) {
            if (suffices(members.size() + count, errorProbability * Math.pow(rate, count))) {
                return count;
            }
        }
        return 0;
    }

    private static boolean suffices(int workerCount, double errorProbability) {
        return workerCount >= MIN_WORKER_COUNT && errorProbability <= MAX_ERROR_PROBABILITY;
    }
}
