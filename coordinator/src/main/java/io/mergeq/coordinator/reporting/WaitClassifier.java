package io.mergeq.coordinator.reporting;

import static io.mergeq.api.NextStep.Actor.NOBODY;
import static io.mergeq.api.NextStep.Actor.OPERATOR;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.NextStep;
import io.mergeq.coordinator.BuildRequestLimit;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.health.JobWorkerCheck;
import io.mergeq.coordinator.health.RollbackCheck;
import io.mergeq.coordinator.landing.FailureIsolation;
import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.SlotLedger;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.core.state.VerdictRules;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out what a change waits for. It runs on the thread that owns the queue. */
final class WaitClassifier {
    private static final int MAX_CACHED_SIZE_CHECKS = 20_000;

    /** The estimate assumes that a CI job starts within this time. */
    private static final long MAX_USUAL_JOB_START_MS = 30_000;

    private static final NextStep CHECK_STEP =
            NOBODY.createStep("It fails only if the mainline passes and its own failure repeats.");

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
        if (change.getHoldReason() != HoldReason.UNVERIFIED) {
            return classifyWait(queue, submissions, change, change.getHoldReason());
        }
        // This hold is a normal step under overload, so it must not hide a pause or a problem.
        WaitStatus status = classifyWait(queue, submissions, change, /* hold= */ null);
        return status.isPredictable() && status.reason() != WaitReason.PAUSED
                ? GroupWaits.describeVerification(queue, change)
                : status;
    }

    private WaitStatus classifyWait(
            QueueView queue, SubmissionView submissions, PendingChange change, @Nullable HoldReason hold) {
        String remoteError = queue.getMainline().getRemoteError();
        Optional<String> rollback = RollbackCheck.findProblem(queue.getMainline(), queue.getName());
        Optional<HealthProblem> hostProblem = health.findProblem(HealthProblem.Kind.CODE_HOST_UNAVAILABLE);
        if (change.isUnconfirmed()) {
            return HoldWaits.describeHold(queue, change, HoldReason.UNCONFIRMED);
        } else if (isInOutage(queue, change) && (hold == null ? !hasPassed(change) : hold.isCausedBySuspect())) {
            return new WaitStatus(
                    WaitReason.OUTAGE,
                    "Builds fail without this change too. "
                            + (change.listRunningBuildsAndGroups().isEmpty()
                                    ? "It is built again when they recover."
                                    : "It is being built, and can land if it passes."));
        } else if (hold != null) {
            return HoldWaits.describeHold(queue, change, hold);
        } else if (rollback.isPresent()) {
            return new WaitStatus(WaitReason.REMOTE_ERROR, "Waiting for an operator: " + rollback.get() + ".")
                    .withNextStep(OPERATOR.createStep("Landing continues once the rollback is resolved."));
        } else if (remoteError != null
                && FailureIsolation.findIsolatedChange(remoteError).isEmpty()) {
            return new WaitStatus(WaitReason.REMOTE_ERROR, "Nothing lands while the git remote fails: " + remoteError);
        } else if (remoteError != null && hasPassed(change) && refusesAccount(remoteError)) {
            return new WaitStatus(
                            WaitReason.REMOTE_ERROR,
                            "The branch's protection refuses mergeq's pushes. Cause: " + remoteError)
                    .withNextStep(OPERATOR.createStep(
                            "Let mergeq's account push to the branch; on a code host, run 'mergeq connect' again."));
        } else if (remoteError != null && isBlockedByIsolatedChange(queue, change, remoteError)) {
            return new WaitStatus(WaitReason.REMOTE_ERROR, "A build passed, but " + remoteError)
                    .withNextStep(
                            NOBODY.createStep(
                                    "mergeq repeats the push. The refused change fails if it proves to be the cause, and otherwise lands once the remote accepts it."));
        } else if (queue.getMainline().isLanding(change.getId())) {
            return new WaitStatus(WaitReason.LANDING, "It is being pushed to the mainline.");
        } else if (queue.isLandingPausedFor(change)) {
            return PauseWaits.describePause(queue, change, classifyBuilds(queue, submissions, change));
        } else if (hostProblem.isPresent()) {
            return new WaitStatus(
                    WaitReason.REMOTE_ERROR,
                    "Builds continue, but landing needs the code host, and "
                            + hostProblem.get().message());
        }
        WaitStatus status = classifyBuilds(queue, submissions, change);
        return status.withStepDetails(describeDelay(change, status.reason()));
    }

    /** Returns a sentence on why {@code change} waits longer for {@code reason} than others do, or an empty string. */
    private static String describeDelay(PendingChange change, WaitReason reason) {
        if (reason == WaitReason.BUDGET && change.getSpec().priority() == Priority.LOW && !change.isUrgent()) {
            return "It has a low priority, so other changes may go first.";
        }
        return reason == WaitReason.BUILDING && change.getRequiredPassCount() > 1
                ? "It needs " + change.getRequiredPassCount() + " passed builds, to rule out an intermittent defect."
                : "";
    }

    /** Gitea and GitHub give these reasons for every push of an account that a branch's protection does not list. */
    private static boolean refusesAccount(String remoteError) {
        return remoteError.contains("Not allowed to push to protected branch")
                || remoteError.contains("not authorized to push to this branch");
    }

    private static boolean hasPassed(PendingChange change) {
        return VerdictRules.findEligiblePass(change) != null
                || GroupWaits.findPassedGroup(change).isPresent();
    }

    private static boolean isBlockedByIsolatedChange(QueueView queue, PendingChange change, String remoteError) {
        return hasPassed(change)
                && !queue.isLandingPausedFor(change)
                && FailureIsolation.findIsolatedChange(remoteError)
                        .map(queue::findPendingChange)
                        .filter(isolated -> isolated.getId().equals(change.getId())
                                || change.dependsOn(isolated)
                                || GroupWaits.findPassedGroup(change)
                                        .filter(group -> group.getMembers().contains(isolated))
                                        .isPresent())
                        .isPresent();
    }

    private WaitStatus classifyBuilds(QueueView queue, SubmissionView submissions, PendingChange change) {
        SlotLedger ledger = queue.getLedger();
        int dependencyCount = change.countDependencies();
        String dependencies = dependencyCount + " unresolved " + (dependencyCount == 1 ? "dependency" : "dependencies");
        String suffix = (dependencyCount == 0 ? "" : " It has " + dependencies + ".")
                + GroupWaits.describeSeparation(queue, change);
        Optional<Build> passedGroup = GroupWaits.findPassedGroup(change);
        int runningCount = change.listRunningBuildsAndGroups().size();
        boolean hasStartedBuild = change.listRunningBuildsAndGroups().stream()
                .flatMap(build -> streamSessions(ledger, build))
                .anyMatch(session -> !session.isUnclaimed());
        boolean hasLiveBuild = change.listRunningBuildsAndGroups().stream()
                .flatMap(build -> streamSessions(ledger, build))
                .anyMatch(session -> !session.isUnclaimed() && !session.suspected());
        Optional<HealthProblem> capacityProblem = hasLiveBuild ? Optional.empty() : findCapacityProblem(ledger);
        Optional<String> jobProblem =
                JobWorkerCheck.findProblem(queue, change.getSpec().targets());
        Optional<HealthProblem> workerProblem = findWorkerProblem(change);
        boolean usesTeamCi = ledger.getJobs().usesTeamCi()
                && ledger.getJobs().selectJobs(change.getSpec().targets()).stream()
                        .anyMatch(RequiredJob::runsOnTeamCi);
        Optional<HealthProblem> ciProblem =
                health.findProblem(HealthProblem.Kind.CI_RUN_STUCK).filter(problem -> usesTeamCi);
        List<String> waitingJobs = listWaitingJobs(ledger.getJobs(), change);
        if (VerdictRules.findLandingBuild(change) != null) {
            return new WaitStatus(WaitReason.LANDING, "A build passed. It lands with the next push.");
        } else if (VerdictRules.isCheckDue(change)) {
            return new WaitStatus(
                            WaitReason.OUTAGE,
                            "A build passed. A check will show whether it is the fix, or must follow earlier held changes.")
                    .withNextStep(NOBODY.createStep("It lands after that check, or else behind those changes."));
        } else if (dependencyCount > 0 && VerdictRules.findEligiblePass(change) != null) {
            return new WaitStatus(WaitReason.DEPENDENCIES, "A build passed. It waits for " + dependencies + ".");
        } else if (passedGroup.isPresent()) {
            return GroupWaits.describePass(queue, change, passedGroup.get());
        } else if (capacityProblem.isPresent()) {
            return new WaitStatus(
                    WaitReason.NO_CAPACITY,
                    "No build can start: " + capacityProblem.get().message());
        } else if (workerProblem.isPresent()) {
            return new WaitStatus(
                    WaitReason.NO_CAPACITY,
                    "A worker gave up its last build, which does not count against it: "
                            + workerProblem.get().message());
        } else if (jobProblem.isPresent() && (runningCount == 0 || !waitingJobs.isEmpty())) {
            return new WaitStatus(WaitReason.NO_CAPACITY, "No build can pass: " + jobProblem.get() + ".");
        } else if (!waitingJobs.isEmpty() && (runningCount > 0 || !change.isFailureDeferred())) {
            return new WaitStatus(
                    WaitReason.BUDGET, "It waits for a slot for job " + String.join(", ", waitingJobs) + "." + suffix);
        } else if (ciProblem.isPresent() && !hasLiveBuild && (runningCount > 0 || ledger.getFreeSlotCount() == 0)) {
            return new WaitStatus(
                    WaitReason.NO_CAPACITY,
                    // The first sentence becomes every pull request's status, so it omits the changing details.
                    "It waits for the team's CI, which has a problem. Cause: "
                            + ciProblem.get().message());
        } else if (runningCount > 0 && !hasStartedBuild) {
            long waitMs = clock.millis()
                    - change.listRunningBuildsAndGroups()
                            .iterator()
                            .next()
                            .getSpec()
                            .fundedAtMs();
            return new WaitStatus(
                            WaitReason.BUILDING,
                            (usesTeamCi
                                            ? "It waits for the team's CI to start its run."
                                            : "It waits for a CI job to start.")
                                    + suffix,
                            waitMs < MAX_USUAL_JOB_START_MS)
                    .withNextStep(
                            NOBODY.createStep(
                                    "The CI starts the build when it has a free machine. If it never does, an operator should check the CI."));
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
                            GroupWaits.describeRunningGroup(change)
                                            .orElse(runningCount + (runningCount == 1 ? " build is" : " builds are")
                                                    + " running.")
                                    + suffix);
        } else if (ledger.getBudget() == 0) {
            return new WaitStatus(
                    WaitReason.NO_CAPACITY,
                    queue.getSettings().maxSlots() == 0
                            ? "No build can start: the queue's max_slots is 0."
                            : "No build can start: the budget is 0.");
        } else if (ledger.isFundingPaused()) {
            return new WaitStatus(
                    WaitReason.NO_CAPACITY, "No build can start: all builds fail, even without any change.");
        } else if (!ledger.hasExecutor()) {
            return new WaitStatus(WaitReason.NO_CAPACITY, "No build can start: " + describeMissingWorker(ledger) + ".");
        } else if (change.isFailureDeferred()) {
            return new WaitStatus(
                            WaitReason.BUILDING,
                            "Its builds failed. A build of the mainline alone will show whether the change is at fault.")
                    .withNextStep(CHECK_STEP);
        } else if (FailureEvidence.isAwaitingCheck(queue, change)) {
            return new WaitStatus(
                            WaitReason.BUILDING,
                            "A build failed. A build of the mainline alone is running, to show whether the change is at fault."
                                    + suffix)
                    .withNextStep(CHECK_STEP);
        } else if (ledger.countChargedSlots() >= queue.getSettings().maxSlots()) {
            return new WaitStatus(
                            WaitReason.BUDGET,
                            "It waits for a build slot, because the queue uses its max_slots of "
                                    + queue.getSettings().maxSlots() + "." + suffix)
                    .withNextStep(
                            NOBODY.createStep(
                                    "It is built when other builds of its queue have ended. An administrator can raise that limit with 'mergeq queue set'."));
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
                .filter(problem -> ledger.getCluster().streamActiveSessions().allMatch(WorkerSession::isUnclaimed));
    }

    /** Returns a problem of the workers if one of them has given up the latest finished build of {@code change}. */
    private Optional<HealthProblem> findWorkerProblem(PendingChange change) {
        return health.findProblem(HealthProblem.Kind.WORKER_CANNOT_FETCH)
                .or(() -> health.findProblem(HealthProblem.Kind.WORKER_DISK_FULL))
                .filter(problem -> change.getBuilds().stream()
                        .flatMap(build -> Stream.ofNullable(build.getRecord().completion()))
                        .max(Comparator.comparingLong(BuildCompletion::finishedAtMs))
                        .filter(latest -> latest.report().result() == BuildResult.LOST && !latest.attributable())
                        .isPresent());
    }

    /** Returns the sessions in whose slots the current runs of {@code build} are. It omits the team's CI until that starts its run. */
    private static Stream<WorkerSession> streamSessions(SlotLedger ledger, Build build) {
        return build.getRuns().stream()
                .filter(Run::isRunning)
                .flatMap(run -> Stream.ofNullable(
                        run.getRecord().ciStart() != null
                                ? WorkerSession.TEAM_CI
                                : ledger.findSession(run.getSpec().session())));
    }

    /** Names the jobs of the oldest running build that wait for a slot, or without a build those whose workers are busy. */
    private static List<String> listWaitingJobs(JobLedger jobs, PendingChange change) {
        return change.listRunningBuildsAndGroups().isEmpty()
                ? jobs.selectJobs(change.getSpec().targets()).stream()
                        .filter(job -> !jobs.hasFreeSlot(job))
                        .map(RequiredJob::name)
                        .toList()
                : change.listRunningBuildsAndGroups().get(0).getRecord().jobs().stream()
                        .filter(JobStatus::isWaiting)
                        .map(JobStatus::name)
                        .toList();
    }

    private boolean hasOnlyOversizedBuilds(SubmissionView submissions, PendingChange change) {
        return !change.getRunningBuilds().isEmpty()
                && oversizedByBuilds
                        .asMap()
                        .computeIfAbsent(
                                change.getRunningBuilds().stream()
                                        .map(Build::getId)
                                        .toList(),
                                builds -> submissions
                                        .streamBuildRequests(change.getId())
                                        .allMatch(request -> BuildRequestLimit.reduceRequest(request)
                                                .isEmpty()));
    }

    private static String describeMissingWorker(SlotLedger ledger) {
        List<SessionLimits> limits = ledger.getCluster()
                .streamActiveSessions()
                .map(WorkerSession::getLimits)
                .toList();
        if (limits.isEmpty() || limits.stream().anyMatch(limit -> limit.acceptsSource(ledger.getSource()))) {
            return "no worker accepts builds";
        }
        return limits.stream().allMatch(SessionLimits::lacksQueueSupport)
                ? "the workers run a release that cannot build this queue; upgrade them"
                : "no worker can fetch this queue's repository; check the workers' logs and credentials";
    }
}
