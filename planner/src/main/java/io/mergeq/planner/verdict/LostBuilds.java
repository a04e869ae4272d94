package io.mergeq.planner.verdict;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.LossCounter;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.VerdictRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lost builds that count against a change. They count only toward {@link FailureReason#BUILDS_LOST}, and need more evidence than
 * failures, because a short fault can lose many. {@link #MAX_LOST_BUILDS} of them stop the change's ordinary builds. Its build is
 * then repeated until that many were lost one after another, on enough workers.
 */
public final class LostBuilds {
    public static final int MAX_LOST_BUILDS = 8;

    /** The number of builds that must be lost although their check had already passed. */
    private static final int LOSSES_AFTER_CHECK = 3;

    private LostBuilds() {}

    /**
     * Returns whether a planner should stop speculating on {@code change}. That happens before the incidents which it may cause
     * suffice for the verdict of another change.
     */
    public static boolean isRepeatedlyLost(PendingChange change, QueueView queue) {
        return change.getLossIncidentCount() >= MAX_LOST_BUILDS - LOSSES_AFTER_CHECK
                && omitOutweighedLosses(change, listAttributableLosses(change), queue)
                                .size()
                        >= MAX_LOST_BUILDS;
    }

    /** Returns the losses of {@code change} if they call for a verdict, and otherwise none. */
    static List<Build> listDecidingLosses(PendingChange change, QueueView queue) {
        if (change.getInconclusiveBuilds().size() < MAX_LOST_BUILDS) {
            return List.of();
        }
        List<Build> losses = omitOutweighedLosses(change, VerdictRules.findMatchingLosses(change), queue);
        return losses.size() >= MAX_LOST_BUILDS ? losses : List.of();
    }

    /** Returns the evidence that one of {@code baselines} completes for the losses in {@code account}, or null. */
    static EvidenceAccount.@Nullable Evidence findEvidence(
            QueueView queue, EvidenceAccount account, List<Baseline> baselines) {
        List<BuildFailure> losses = account.failures.own;
        String latestJob = losses.get(losses.size() - 1).getJob();
        if (countIncidents(losses.stream()) < MAX_LOST_BUILDS
                || !isTriedOnEnoughWorkers(account.failures.getChange(), latestJob, queue)) {
            return null;
        }
        Predicate<BuildFailure> followsCheck = loss -> baselines.stream()
                .anyMatch(baseline ->
                        followsPassedCheck(loss, baseline) && account.trust.ranOnTrustedWorker(loss, baseline));
        if (countIncidents(losses.stream().filter(followsCheck)) < LOSSES_AFTER_CHECK) {
            return null;
        }
        Baseline earliest = Collections.min(
                baselines,
                Comparator.comparingLong(baseline -> baseline.getLastCheck().passedAtMs()));
        return new EvidenceAccount.Evidence(earliest, losses, List.of());
    }

    /** Only the workers of {@code job} count, because no other worker can lose it. */
    static boolean isTriedOnEnoughWorkers(PendingChange change, @Nullable String job, QueueView queue) {
        Set<String> activeNames = new HashSet<>();
        for (WorkerSession session : queue.getLedger().getSessions()) {
            if (queue.getLedger().acceptsJob(session, job)) {
                activeNames.add(session.workerName());
            }
        }
        return findTriedWorkers(change, job).size() >= Math.min(MAX_LOST_BUILDS, Math.max(1, activeNames.size()));
    }

    /** Returns the workers on which {@code job} of {@code change} was lost or has failed. A failing worker cannot lose it. */
    static Set<String> findTriedWorkers(PendingChange change, @Nullable String job) {
        return change.getBuilds().stream()
                .filter(build -> Objects.equals(build.getSpec().job(), job)
                        && (BuildFailure.isAttributableLoss(build) || BuildFailure.hasFailedCommand(build)))
                .map(build -> build.getSpec().workerName())
                .collect(Collectors.toSet());
    }

    private static List<Build> listAttributableLosses(PendingChange change) {
        return change.getInconclusiveBuilds().stream()
                .filter(BuildFailure::isAttributableLoss)
                .toList();
    }

    /** Omits the {@code losses} that were funded before a pass, or before a failure on a working worker. */
    private static List<Build> omitOutweighedLosses(PendingChange change, List<Build> losses, QueueView queue) {
        List<Build> remaining = new ArrayList<>(losses);
        for (Build result : change.getConclusiveBuilds()) {
            if (!remaining.isEmpty()
                    && result.isEligibleForLanding()
                    && (result.getRecord().result() == BuildResult.PASSED
                            || ranOnWorkingWorker(result, losses.get(0).getId(), queue.getAttribution()))) {
                remaining.removeIf(loss -> result.getId().isAfter(loss.getId()));
            }
        }
        return remaining;
    }

    /** Returns whether a failure on the worker of {@code build} can confirm a verdict. A restart forgets its passes, but not its checks. */
    private static boolean ranOnWorkingWorker(Build build, BuildId firstLoss, AttributionView attribution) {
        BuildSpec spec = build.getSpec();
        Stream<BuildId> checks = attribution.listPassedChecks(build.getHead()).stream()
                .filter(check -> check.workerName().equals(spec.workerName()))
                .map(AttributionCheck::build);
        return spec.session().isJobSession()
                || Stream.concat(Stream.of(attribution.getLastPassedBuild(spec.getWorkerKey())), checks)
                        .anyMatch(pass -> pass.isAfter(firstLoss));
    }

    private static boolean followsPassedCheck(BuildFailure loss, Baseline baseline) {
        return loss.hasSameJob(baseline.failure())
                && baseline.precedesBuild(loss.build())
                && loss.build().getSpec().fundedAtMs()
                        >= baseline.getLastCheck().passedAtMs();
    }

    /** Counts the {@code losses}, in order of completion, that did not overlap. */
    private static int countIncidents(Stream<BuildFailure> losses) {
        LossCounter counter = new LossCounter();
        losses.forEachOrdered(loss -> counter.addLoss(loss.build()));
        return counter.getIncidentCount();
    }
}
