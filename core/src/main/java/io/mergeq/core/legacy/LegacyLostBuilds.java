package io.mergeq.core.legacy;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.LossCounter;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SlotLedger;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lost builds that count against a change under rules versions 1 to 4. */
final class LegacyLostBuilds {
    static final int MAX_LOST_BUILDS = 8;

    private LegacyLostBuilds() {}

    static boolean isVerdictDue(PendingChange change, QueueView queue) {
        return !change.hasDependencies()
                && hasReachedLimit(change, queue)
                && VerdictRules.findEligiblePass(change) == null;
    }

    private static boolean hasReachedLimit(PendingChange change, QueueView queue) {
        if (change.inconclusiveBuilds.size() < MAX_LOST_BUILDS) {
            return false;
        }
        List<Build> losses = listLosses(change, queue);
        return losses.size() >= MAX_LOST_BUILDS
                && (queue.getRulesVersion() >= RulesVersion.V4
                        || losses.stream()
                                .map(loss -> loss.getSpec().job())
                                .distinct()
                                .anyMatch(job -> areEnoughWorkers(findWorkers(job, losses.stream()), job, queue)));
    }

    /** From rules version 4 on, omits the losses that were funded before a pass, or before a failure on a working worker. */
    static List<Build> listLosses(PendingChange change, QueueView queue) {
        List<Build> losses = change.inconclusiveBuilds.stream()
                .filter(BuildFailure::isAttributableLoss)
                .toList();
        if (queue.getRulesVersion() < RulesVersion.V4 || losses.isEmpty()) {
            return losses;
        }
        long lastResultId = change.conclusiveBuilds.stream()
                .filter(build -> build.isEligibleForLanding()
                        && (build.getRecord().result() == BuildResult.PASSED
                                || isWorking(build.getSpec(), losses.get(0).getId(), queue.getAttribution())))
                .mapToLong(build -> build.getId().value())
                .max()
                .orElse(0);
        return losses.stream()
                .filter(loss -> loss.getId().value() > lastResultId)
                .toList();
    }

    /** Counts the {@code losses}, in order of completion, that did not overlap. */
    static int countConsecutiveLosses(List<Build> losses) {
        LossCounter counter = new LossCounter();
        losses.forEach(counter::addLoss);
        return counter.getIncidentCount();
    }

    /** Only the workers of {@code job} count, because no other worker can lose it. */
    static boolean areEnoughWorkers(Set<String> workerNames, @Nullable String job, QueueView queue) {
        SlotLedger ledger = queue.getLedger();
        long workerCount = ledger.getSessions().stream()
                .filter(session -> ledger.acceptsJob(session, job))
                .map(WorkerSession::workerName)
                .distinct()
                .count();
        int minCount = queue.getRulesVersion() >= RulesVersion.V4 ? 1 : 2;
        return workerNames.size() >= Math.max(minCount, Math.min(MAX_LOST_BUILDS, workerCount));
    }

    /** Returns the workers on which {@code job} of {@code change} was lost or has failed. A failing worker cannot lose it. */
    static Set<String> findTriedWorkers(PendingChange change, @Nullable String job) {
        return findWorkers(
                job,
                change.getBuilds().stream()
                        .filter(build ->
                                BuildFailure.isAttributableLoss(build) || BuildFailure.hasFailedCommand(build)));
    }

    private static Set<String> findWorkers(@Nullable String job, Stream<Build> builds) {
        return builds.map(Build::getSpec)
                .filter(build -> Objects.equals(build.job(), job))
                .map(BuildSpec::workerName)
                .collect(Collectors.toSet());
    }

    /** Returns whether a failure on the worker of {@code build} can confirm a verdict. A restart forgets its passes, but not its checks. */
    private static boolean isWorking(BuildSpec build, BuildId firstLoss, AttributionView attribution) {
        return build.session().isJobSession()
                || attribution.getLastPassedBuild(build.getWorkerKey()).isAfter(firstLoss)
                || attribution.getPassedChecks().stream()
                        .anyMatch(check -> check.workerName().equals(build.workerName())
                                && check.build().isAfter(firstLoss));
    }
}
