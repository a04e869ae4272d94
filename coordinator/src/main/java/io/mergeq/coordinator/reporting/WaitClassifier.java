package io.mergeq.coordinator.reporting;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.Hold;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.coordinator.BuildRequestLimit;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.health.JobWorkerCheck;
import io.mergeq.coordinator.landing.FailureIsolation;
import io.mergeq.core.QueueView;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.JobLedger;
import io.mergeq.core.ledger.JobStatus;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.queue.LandingPause;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.RetryOrder;
import io.mergeq.core.queue.SubmissionView;
import io.mergeq.core.queue.VerdictRules;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds out what a change waits for. It runs on the thread that owns the queue. */
final class WaitClassifier {
    private static final int MAX_CACHED_SIZE_CHECKS = 20_000;

    /** The estimate assumes that a CI job starts within this time. */
    private static final long MAX_USUAL_JOB_START_MS = 30_000;

    private final ClusterHealth health;
    private final InstantSource clock;

    /** Whether every one of some running builds is too large to dispatch. The check reads all their dependencies. */
    private final Cache<List<BuildId>, Boolean> oversizedByBuilds =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_SIZE_CHECKS).build();

    WaitClassifier(ClusterHealth health, InstantSource clock) {
        this.health = health;
        this.clock = clock;
    }

    /** Returns whether builds of the targets of {@code change} fail without it, so that its own failures prove nothing. */
    static boolean isInOutage(QueueView queue, PendingChange change) {
        return queue.getAttribution().getOutage() != null
                || queue.getAttribution().hasMainlineFaultOn(change.listInputTargets());
    }

    WaitStatus classifyChange(QueueView queue, SubmissionView submissions, PendingChange change) {
        HoldReason hold = change.getHoldReason();
        LandingPause pause = queue.getLandingPause();
        String remoteError = queue.getMainline().getRemoteError();
        Optional<HealthProblem> hostProblem = health.findProblem(HealthProblem.Kind.CODE_HOST_UNAVAILABLE);
        if (isInOutage(queue, change)
                && (hold == null ? VerdictRules.findEligiblePass(change) == null : hold.isCausedBySuspect())) {
            return new WaitStatus(
                    WaitReason.OUTAGE,
                    "Builds fail without this change too. "
                            + (change.getRunningBuilds().isEmpty()
                                    ? "It is built again when they recover."
                                    : "It is being built, and can land if it passes."));
        } else if (hold == HoldReason.MAINLINE_BROKEN) {
            return new WaitStatus(
                    WaitReason.HELD,
                    "Held because builds fail without this change too. It re-enters at the end of the queue when they recover.");
        } else if (hold == HoldReason.CONTAINED) {
            return new WaitStatus(
                    WaitReason.HELD,
                    "Held because its commits are part of change "
                            + change.getHoldHistory().awaitedChanges().stream()
                                    .filter(id -> queue.findUndecidedChange(id) != null)
                                    .findFirst()
                                    .orElseThrow()
                            + ". It fails as empty_diff if that change lands, and is built otherwise.");
        } else if (hold != null) {
            return new WaitStatus(
                    WaitReason.HELD,
                    "Held because " + StatusMapper.convertEnum(hold, Hold.class).getDescription()
                            + ". On release it re-enters at the end of the queue and needs new builds.");
        } else if (remoteError != null
                && FailureIsolation.findIsolatedChange(remoteError).isEmpty()) {
            return new WaitStatus(WaitReason.REMOTE_ERROR, "Nothing lands while the git remote fails: " + remoteError);
        } else if (remoteError != null && isBlockedByIsolatedChange(queue, change, remoteError)) {
            return new WaitStatus(WaitReason.REMOTE_ERROR, "A build passed, but " + remoteError);
        } else if (queue.getMainline().isLanding(change.getId())) {
            return new WaitStatus(WaitReason.LANDING, "It is being pushed to the mainline.");
        } else if (pause != null && queue.isLandingPausedFor(change)) {
            return new WaitStatus(
                    WaitReason.PAUSED, "Builds continue, but " + pause.actor() + " paused landing: " + pause.reason());
        } else if (hostProblem.isPresent()) {
            return new WaitStatus(
                    WaitReason.REMOTE_ERROR,
                    "Builds continue, but landing needs the code host, and "
                            + hostProblem.get().message());
        }
        return classifyBuilds(queue, submissions, change);
    }

    private static boolean isBlockedByIsolatedChange(QueueView queue, PendingChange change, String remoteError) {
        return VerdictRules.findEligiblePass(change) != null
                && !queue.isLandingPausedFor(change)
                && FailureIsolation.findIsolatedChange(remoteError)
                        .map(queue::findPendingChange)
                        .filter(isolated -> isolated.getId().equals(change.getId()) || change.dependsOn(isolated))
                        .isPresent();
    }

    private WaitStatus classifyBuilds(QueueView queue, SubmissionView submissions, PendingChange change) {
        SlotLedger ledger = queue.getLedger();
        int dependencyCount = change.countDependencies();
        String dependencies = dependencyCount + " unresolved " + (dependencyCount == 1 ? "dependency" : "dependencies");
        String suffix = dependencyCount == 0 ? "" : " It has " + dependencies + ".";
        int runningCount = change.getRunningBuilds().size();
        boolean hasStartedBuild = change.getRunningBuilds().stream()
                .flatMap(build -> streamSessions(ledger, build))
                .anyMatch(session -> !session.isUnclaimed());
        boolean hasLiveBuild = change.getRunningBuilds().stream()
                .flatMap(build -> streamSessions(ledger, build))
                .anyMatch(session -> !session.isUnclaimed() && !session.suspected());
        Optional<HealthProblem> capacityProblem = hasLiveBuild ? Optional.empty() : findCapacityProblem(ledger);
        Optional<String> jobProblem =
                JobWorkerCheck.findProblem(queue, change.getSpec().targets());
        List<String> waitingJobs = listWaitingJobs(ledger.getJobs(), change);
        if (VerdictRules.findLandingBuild(change) != null) {
            return new WaitStatus(WaitReason.LANDING, "A build passed. It lands with the next push.");
        } else if (RetryOrder.isCheckDue(change)) {
            return new WaitStatus(
                    WaitReason.OUTAGE,
                    "A build passed. A check will show whether it is the fix, or must follow earlier held changes.");
        } else if (dependencyCount > 0 && VerdictRules.findEligiblePass(change) != null) {
            return new WaitStatus(WaitReason.DEPENDENCIES, "A build passed. It waits for " + dependencies + ".");
        } else if (capacityProblem.isPresent()) {
            return new WaitStatus(
                    WaitReason.NO_CAPACITY,
                    "No build can start: " + capacityProblem.get().message());
        } else if (jobProblem.isPresent() && (runningCount == 0 || !waitingJobs.isEmpty())) {
            return new WaitStatus(WaitReason.NO_CAPACITY, "No build can pass: " + jobProblem.get() + ".");
        } else if (!waitingJobs.isEmpty() && (runningCount > 0 || !change.isFailureDeferred())) {
            return new WaitStatus(
                    WaitReason.BUDGET, "It waits for a slot for job " + String.join(", ", waitingJobs) + "." + suffix);
        } else if (runningCount > 0 && !hasStartedBuild) {
            long waitMs = clock.millis()
                    - change.getRunningBuilds().iterator().next().getSpec().fundedAtMs();
            return new WaitStatus(
                    WaitReason.BUILDING, "It waits for a CI job to start." + suffix, waitMs < MAX_USUAL_JOB_START_MS);
        } else if (runningCount > 0 && !hasLiveBuild) {
            return new WaitStatus(
                    WaitReason.BUILDING,
                    "Its worker does not respond. It is built again if the worker's lease expires." + suffix,
                    /* isPredictable= */ false);
        } else if (runningCount > 0) {
            return hasOnlyOversizedBuilds(submissions, change)
                    ? new WaitStatus(
                            WaitReason.DEPENDENCIES,
                            "Its builds cannot start until more of its dependencies are final: their payloads exceed "
                                    + BuildRequestLimit.MAX_DEPENDENCY_PAYLOAD_BYTES + " bytes.")
                    : new WaitStatus(
                            WaitReason.BUILDING,
                            runningCount + (runningCount == 1 ? " build is" : " builds are") + " running." + suffix);
        } else if (ledger.getBudget() == 0) {
            return new WaitStatus(WaitReason.NO_CAPACITY, "No build can start: the budget is 0.");
        } else if (ledger.isFundingPaused()) {
            return new WaitStatus(
                    WaitReason.NO_CAPACITY, "No build can start: all builds fail, even without any change.");
        } else if (ledger.streamActiveSessions().findAny().isEmpty()) {
            return new WaitStatus(WaitReason.NO_CAPACITY, "No build can start: no worker accepts builds.");
        } else if (change.isFailureDeferred()) {
            return new WaitStatus(
                    WaitReason.BUILDING,
                    "Its builds failed. A build of the mainline alone will show whether the change is at fault.");
        } else if (FailureEvidence.isAwaitingCheck(queue, change)) {
            return new WaitStatus(
                    WaitReason.BUILDING,
                    "A build failed. A build of the mainline alone is running, to show whether the change is at fault."
                            + suffix);
        } else if (ledger.getFreeSlotCount() == 0) {
            return new WaitStatus(WaitReason.BUDGET, "It waits for a build slot." + suffix);
        } else if (dependencyCount > 0) {
            return new WaitStatus(
                    WaitReason.DEPENDENCIES,
                    "It waits for " + dependencies
                            + ". Slots are free, but a build is unlikely to count before a dependency has its verdict.");
        }
        return new WaitStatus(
                WaitReason.PLANNING, "Slots are free. It waits for the planner to start a build or to give a verdict.");
    }

    /** Returns the problem that explains why no worker and no started CI job accepts builds. */
    private Optional<HealthProblem> findCapacityProblem(SlotLedger ledger) {
        return health.findProblem(HealthProblem.Kind.WORKER_TOKEN_REVOKED)
                .or(() -> health.findProblem(HealthProblem.Kind.CI_UNAVAILABLE))
                .filter(problem -> ledger.streamActiveSessions().allMatch(WorkerSession::isUnclaimed));
    }

    /** Returns the sessions in whose slots {@code build} or its jobs run. */
    private static Stream<WorkerSession> streamSessions(SlotLedger ledger, Build build) {
        Stream<Build> slotHolders = !build.hasJobs()
                ? Stream.of(build)
                : build.getRecord().jobs().stream()
                        .flatMap(job -> Stream.ofNullable(job.run()))
                        .flatMap(run -> Stream.ofNullable(ledger.findChargedBuild(run)));
        return slotHolders.map(holder ->
                Objects.requireNonNull(ledger.findSession(holder.getSpec().session())));
    }

    /** Names the jobs of the oldest running build that wait for a slot, or without a build those whose workers are busy. */
    private static List<String> listWaitingJobs(JobLedger jobs, PendingChange change) {
        return change.getRunningBuilds().isEmpty()
                ? jobs.selectJobs(change.getSpec().targets()).stream()
                        .filter(job -> !jobs.hasFreeSlot(job))
                        .map(RequiredJob::name)
                        .toList()
                : change.getRunningBuilds().get(0).getRecord().jobs().stream()
                        .filter(JobStatus::isWaiting)
                        .map(JobStatus::name)
                        .toList();
    }

    private boolean hasOnlyOversizedBuilds(SubmissionView submissions, PendingChange change) {
        return oversizedByBuilds
                .asMap()
                .computeIfAbsent(
                        change.getRunningBuilds().stream().map(Build::getId).toList(),
                        builds -> submissions
                                .streamBuildRequests(change.getId())
                                .allMatch(request ->
                                        BuildRequestLimit.reduceRequest(request).isEmpty()));
    }
}
