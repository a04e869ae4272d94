package io.mergeq.faults.pulls;

import io.mergeq.api.ApiException;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.faults.pulls.AdmissionRepository.Change;
import io.mergeq.faults.pulls.AdmissionRepository.Phase;
import io.mergeq.faults.pulls.DelayReport.Delay;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;

/** Labels the pull requests of an {@link AdmissionRepository}, and measures the time until each is queued. Landing continues meanwhile. */
final class AdmissionRun {
    private static final long POLL_INTERVAL_MS = 500;
    private static final long PROGRESS_INTERVAL_MS = 10_000;

    /** Lets the burst take every slot before the urgent pull request is labelled. */
    private static final long URGENT_DELAY_MS = 3_000;

    private final QueueClient client;
    private final GiteaServer server;
    private final AdmissionRepository repository;
    private final Duration timeout;
    private final Progress progress;
    private final Map<Change, Long> labelTimesMs = new HashMap<>();
    private final Map<Change, ChangeDetail> details = new HashMap<>();
    private long nextProgressMs;

    interface Progress {
        void printMessage(String message);
    }

    /**
     * The figures of one run.
     *
     * @param urgentWaitMs until the timeout, if the urgent one is among the {@code missingCount}
     * @param wrongCount the changes whose targets are not exactly their module
     */
    record Result(
            int offeredPerHour,
            double admittedPerHour,
            Delay others,
            Delay inputEdits,
            long urgentWaitMs,
            long landedCount,
            long missingCount,
            long wrongCount) {
        boolean isCorrect() {
            return missingCount == 0 && wrongCount == 0;
        }

        String formatFigures() {
            return String.format(
                    Locale.ROOT,
                    "offered_per_hour=%d admitted_per_hour=%.0f other_count=%d other_p50_s=%.2f other_p99_s=%.2f"
                            + " input_count=%d input_p50_s=%.1f input_p99_s=%.1f urgent_wait_s=%.1f landed=%d not_queued=%d wrong_targets=%d",
                    offeredPerHour,
                    admittedPerHour,
                    others.sampleCount(),
                    others.p50Ms() / 1e3,
                    others.p99Ms() / 1e3,
                    inputEdits.sampleCount(),
                    inputEdits.p50Ms() / 1e3,
                    inputEdits.p99Ms() / 1e3,
                    urgentWaitMs / 1e3,
                    landedCount,
                    missingCount,
                    wrongCount);
        }
    }

    AdmissionRun(
            QueueClient client,
            GiteaServer server,
            AdmissionRepository repository,
            Duration timeout,
            Progress progress) {
        this.client = client;
        this.server = server;
        this.repository = repository;
        this.timeout = timeout;
        this.progress = progress;
    }

    Result runPhases(int ratePerHour) throws InterruptedException {
        progress.printMessage("Waiting for the mainline's graph");
        repository.listChanges(Phase.WARM_UP).forEach(this::addLabel);
        awaitChanges(repository.listChanges(Phase.WARM_UP));

        List<Change> arrivals = repository.listChanges(Phase.ARRIVAL);
        long startMs = System.currentTimeMillis();
        for (int index = 0; index < arrivals.size(); index++) {
            Thread.sleep(Math.max(0, startMs + index * 3_600_000L / ratePerHour - System.currentTimeMillis()));
            addLabel(arrivals.get(index));
            printProgress();
        }
        long missingCount = awaitChanges(arrivals);
        double admittedPerHour = computeRatePerHour(arrivals, true) + computeRatePerHour(arrivals, false);
        Delay others = computeDelay(arrivals, false);
        Delay inputEdits = computeDelay(arrivals, true);

        progress.printMessage("Labelling the burst, and then the urgent pull request");
        repository.listChanges(Phase.BURST).forEach(this::addLabel);
        Thread.sleep(URGENT_DELAY_MS);
        Change urgent = repository.listChanges(Phase.URGENT).get(0);
        labelTimesMs.put(urgent, System.currentTimeMillis());
        server.sendAsAdministrator(
                "PUT",
                "/issues/" + repository.getNumber(urgent) + "/labels",
                Map.of(
                        "labels",
                        List.of(
                                CodeHostConfig.formatUrgentLabel(CodeHostConfig.DEFAULT_LABEL),
                                CodeHostConfig.DEFAULT_LABEL)));
        missingCount += awaitChanges(List.of(urgent));
        return new Result(
                ratePerHour,
                admittedPerHour,
                others,
                inputEdits,
                computeWaitMs(urgent),
                client.getQueueSummary().landedCount(),
                missingCount,
                details.entrySet().stream()
                        .filter(entry -> !entry.getValue()
                                .targets()
                                .equals(List.of(entry.getKey().module())))
                        .count());
    }

    /** Counts from the first to the last acceptance of one kind, so that a constant latency has no effect, whereas a backlog has. */
    private double computeRatePerHour(List<Change> changes, boolean editsInput) {
        LongSummaryStatistics timesMs = changes.stream()
                .filter(change -> change.editsInput() == editsInput && details.containsKey(change))
                .mapToLong(change -> Objects.requireNonNull(details.get(change)).acceptedAtMs())
                .summaryStatistics();
        return timesMs.getCount() < 2 ? 0 : (timesMs.getCount() - 1) * 3.6e6 / (timesMs.getMax() - timesMs.getMin());
    }

    private Delay computeDelay(List<Change> changes, boolean editsInput) {
        return Delay.fromSamples(
                "label to queued",
                changes.stream()
                        .filter(change -> change.editsInput() == editsInput)
                        .map(this::computeWaitMs));
    }

    /** Returns the wait so far, if {@code change} is not queued. */
    private long computeWaitMs(Change change) {
        ChangeDetail detail = details.get(change);
        return (detail == null ? System.currentTimeMillis() : detail.acceptedAtMs())
                - Objects.requireNonNull(labelTimesMs.get(change));
    }

    /** Returns how many of {@code changes} are not queued at the timeout. */
    private long awaitChanges(List<Change> changes) throws InterruptedException {
        long deadlineMs = System.currentTimeMillis() + timeout.toMillis();
        while (true) {
            long missingCount =
                    changes.stream().filter(change -> !tryReadChange(change)).count();
            if (missingCount == 0 || System.currentTimeMillis() > deadlineMs) {
                return missingCount;
            }
            printProgress();
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    private boolean tryReadChange(Change change) {
        try {
            details.computeIfAbsent(change, unused -> client.getChange("pr-" + repository.getNumber(change) + "-1"));
            return true;
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }

    private void addLabel(Change change) {
        labelTimesMs.put(change, System.currentTimeMillis());
        server.setLabel(repository.getNumber(change), BacklogRepository.REVIEWER, true);
    }

    private void printProgress() {
        if (System.currentTimeMillis() >= nextProgressMs) {
            nextProgressMs = System.currentTimeMillis() + PROGRESS_INTERVAL_MS;
            var summary = client.getQueueSummary();
            progress.printMessage("labelled " + labelTimesMs.size() + ", pending " + summary.pendingCount()
                    + ", landed " + summary.landedCount());
        }
    }
}
