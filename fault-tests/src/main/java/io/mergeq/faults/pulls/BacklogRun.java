package io.mergeq.faults.pulls;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.faults.FaultInjector;
import io.mergeq.faults.TaskGroup;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Measures the requests and delays of a large backlog on Gitea. Its clients send Gitea no reads while it measures. */
final class BacklogRun {
    private static final Duration PHASE_TIMEOUT = Duration.ofHours(3);
    private static final Duration FAILOVER_DURATION = Duration.ofMinutes(2);

    private final QueueClient client;
    private final GiteaServer server;
    private final BacklogRepository repository;
    private final BacklogWorkload workload;
    private final Consumer<String> progress;
    private final Map<WorkloadChange, Long> labelTimesMs = new HashMap<>();
    private final Map<WorkloadChange, ChangeDetail> details = new HashMap<>();

    private record Phase(String name, long startMs, long endMs) {
        boolean containsTime(long timeMs) {
            return startMs <= timeMs && timeMs < endMs;
        }
    }

    BacklogRun(
            QueueClient client,
            GiteaServer server,
            BacklogRepository repository,
            BacklogWorkload workload,
            Consumer<String> progress) {
        this.client = client;
        this.server = server;
        this.repository = repository;
        this.workload = workload;
        this.progress = progress;
    }

    /**
     * Builds the group while landing is paused, queues the backlog, and stays idle. It then resumes landing, labels the arrivals,
     * and calls {@code leaderKill} after a third of them.
     */
    PullRequestReport runPhases(Duration idleDuration, FaultInjector.Action leaderKill)
            throws IOException, InterruptedException {
        waitUntil("the workers", () -> client.getQueueSummary().workerSlotCount() >= workload.budget());
        client.getControls().pauseLanding("benchmark");
        long startMs = System.currentTimeMillis();
        workload.group().forEach(this::addLabel);
        repository.listWaitingNumbers().forEach(number -> server.setLabel(number, BacklogRepository.REVIEWER, true));
        waitUntil(
                "the builds of the group",
                () -> isEveryChangeAccepted() && client.getQueueSummary().runningBuildCount() == 0);
        workload.backlog().forEach(this::addLabel);
        waitUntil("the backlog to be queued", this::isEveryChangeAccepted);
        // The reads that the labels caused end in this time.
        Thread.sleep(idleDuration.toMillis() / 2);
        long idleStartMs = System.currentTimeMillis();
        Thread.sleep(idleDuration.toMillis());

        progress.accept("Resuming landing");
        long resumedAtMs = System.currentTimeMillis();
        client.getControls().resumeLanding();
        long killedAtMs = labelArrivals(leaderKill);
        waitUntil(
                "the verdicts",
                () -> isEveryChangeAccepted() && client.getQueueSummary().pendingCount() == 0);
        workload.listChanges()
                .forEach(change -> details.put(change, client.getChange("pr-" + repository.getNumber(change) + "-1")));
        List<Long> landedNumbers =
                streamLanded(workload.listChanges()).map(repository::getNumber).toList();
        waitUntil(
                "the merges",
                () -> server.readRequestLog().computeMergeTimesMs().keySet().containsAll(landedNumbers));

        RequestLog requests = server.readRequestLog();
        Map<Long, Long> mergeTimesMs = requests.computeMergeTimesMs();
        ToLongFunction<WorkloadChange> mergeTimeMs =
                change -> Objects.requireNonNull(mergeTimesMs.get(repository.getNumber(change)));
        long groupEndMs =
                streamLanded(workload.group()).mapToLong(mergeTimeMs).max().orElse(resumedAtMs) + 1;
        List<Phase> phases = List.of(
                new Phase("idle", idleStartMs, resumedAtMs),
                new Phase("group", resumedAtMs, groupEndMs),
                new Phase("leader kill", killedAtMs, killedAtMs + FAILOVER_DURATION.toMillis()),
                new Phase("whole run", startMs, System.currentTimeMillis()));
        List<DelayReport.Delay> delays = computeDelays(phases, resumedAtMs, mergeTimeMs);
        delays.addAll(workload.simulateLatencies(labelTimesMs, resumedAtMs));
        return new PullRequestReport(
                checkOutcome(),
                delays,
                phases.stream()
                        .map(phase -> requests.computeTraffic(
                                phase.name(), phase.startMs(), phase.endMs(), (int) streamLanded(workload.listChanges())
                                        .filter(change -> phase.containsTime(getLandTimeMs(change)))
                                        .count()))
                        .toList());
    }

    /** Returns the time at which {@code leaderKill} ended the leader. */
    private long labelArrivals(FaultInjector.Action leaderKill) throws IOException, InterruptedException {
        List<WorkloadChange> arrivals = workload.arrivals();
        long originMs = System.currentTimeMillis()
                - Math.round(Objects.requireNonNull(Iterables.getLast(workload.backlog()))
                                .submitS()
                        * 1e3);
        AtomicLong killedAtMs = new AtomicLong();
        try (TaskGroup tasks = new TaskGroup()) {
            for (int index = 0; index < arrivals.size(); index++) {
                WorkloadChange change = arrivals.get(index);
                Thread.sleep(Math.max(0, originMs + Math.round(change.submitS() * 1e3) - System.currentTimeMillis()));
                if (index == arrivals.size() / 3) {
                    tasks.startTask(() -> {
                        leaderKill.run();
                        killedAtMs.set(System.currentTimeMillis());
                        progress.accept("The leader was killed with "
                                + client.getQueueSummary().pendingCount() + " changes pending");
                    });
                }
                addLabel(change);
            }
            tasks.awaitTasks();
        }
        return killedAtMs.get();
    }

    private List<DelayReport.Delay> computeDelays(
            List<Phase> phases, long resumedAtMs, ToLongFunction<WorkloadChange> mergeTimeMs) {
        List<DelayReport.Delay> delays = new ArrayList<>();
        BiConsumer<String, Stream<Long>> addDelay =
                (name, samplesMs) -> delays.add(DelayReport.Delay.fromSamples(name, samplesMs));
        for (Phase phase : Iterables.skip(phases, 1)) {
            addDelay.accept(
                    "label to queued: " + phase.name(),
                    workload.arrivals().stream()
                            .filter(change -> phase.containsTime(getLabelTimeMs(change)))
                            .map(change -> getDetail(change).acceptedAtMs() - getLabelTimeMs(change)));
        }
        addDelay.accept(
                "group: ready to on the mainline",
                streamLanded(workload.group()).map(change -> getLandTimeMs(change) - resumedAtMs));
        addDelay.accept(
                "group: ready to shown as merged",
                streamLanded(workload.group()).map(change -> mergeTimeMs.applyAsLong(change) - resumedAtMs));
        List<WorkloadChange> others = Stream.concat(streamLanded(workload.backlog()), streamLanded(workload.arrivals()))
                .toList();
        Map<String, Long> decisionTimesMs = new HashMap<>();
        ToLongFunction<WorkloadChange> readyTimeMs = change -> Math.max(
                resumedAtMs,
                new DelayReport(client).computeDecisionTimeMs(getDetail(change).id(), decisionTimesMs));
        addDelay.accept(
                "passed build to on the mainline",
                others.stream().map(change -> getLandTimeMs(change) - readyTimeMs.applyAsLong(change)));
        addDelay.accept(
                "passed build to shown as merged",
                others.stream().map(change -> mergeTimeMs.applyAsLong(change) - readyTimeMs.applyAsLong(change)));
        delays.addAll(BuildStartReport.computeDelays(client, details.values()));
        addDelay.accept(
                "submit to land, from the label",
                others.stream().map(change -> getLandTimeMs(change) - getLabelTimeMs(change)));
        return delays;
    }

    private List<CheckResult> checkOutcome() {
        Set<String> landedIds = repository.readLandedIds();
        Set<String> expectedIds =
                streamLanded(workload.listChanges()).map(WorkloadChange::id).collect(Collectors.toSet());
        Predicate<WorkloadChange> isDefective = change ->
                change.simulation().defects().stream().anyMatch(defect -> defect.isActiveIn(landedIds::contains));
        Set<Long> mergedNumbers = server.listMergedNumbers();
        return List.of(
                CheckResult.ofViolations(
                        "approved",
                        "mainline",
                        "the mainline has exactly the files of the " + expectedIds.size() + " landed pull requests",
                        List.copyOf(Sets.symmetricDifference(expectedIds, landedIds))),
                CheckResult.ofViolations(
                        "builds",
                        "mainline",
                        "no defect landed; "
                                + workload.listChanges().stream()
                                        .filter(change -> !landedIds.contains(change.id()) && !isDefective.test(change))
                                        .count()
                                + " pull requests without a defect of their own failed",
                        streamLanded(workload.listChanges())
                                .filter(isDefective)
                                .map(change -> change.id() + " has a defect")
                                .toList()),
                CheckResult.ofViolations(
                        "merged",
                        "code host",
                        "exactly the landed ones show as merged",
                        workload.listChanges().stream()
                                .filter(change -> landedIds.contains(change.id())
                                        != mergedNumbers.contains(repository.getNumber(change)))
                                .map(change -> change.id() + " shows the wrong state")
                                .toList()));
    }

    private void addLabel(WorkloadChange change) {
        labelTimesMs.put(change, System.currentTimeMillis());
        server.setLabel(repository.getNumber(change), BacklogRepository.REVIEWER, true);
    }

    private boolean isEveryChangeAccepted() {
        QueueSummary summary = client.getQueueSummary();
        return summary.pendingCount() + summary.landedCount() + summary.failedCount() >= labelTimesMs.size();
    }

    private Stream<WorkloadChange> streamLanded(List<WorkloadChange> changes) {
        return changes.stream().filter(change -> getDetail(change).state() == ChangeState.LANDED);
    }

    private ChangeDetail getDetail(WorkloadChange change) {
        return Objects.requireNonNull(details.get(change));
    }

    private long getLabelTimeMs(WorkloadChange change) {
        return Objects.requireNonNull(labelTimesMs.get(change));
    }

    private long getLandTimeMs(WorkloadChange change) {
        return Objects.requireNonNull(getDetail(change).resolvedAtMs());
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        progress.accept("Waiting for " + description);
        Polling.requireCondition(
                description,
                () -> {
                    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
                    return condition.getAsBoolean();
                },
                PHASE_TIMEOUT);
    }
}
