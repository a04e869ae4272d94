package io.mergeq.faults.git;

import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.VerdictDetail;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.EventSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Submits planted branches, and checks what the cluster tells their authors. */
public final class BranchLoad {
    /** How long the queue may take to resolve its next change. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);

    private final QueueClient client;
    private final List<PlantedBranch> branches;
    private volatile Optional<String> endlessBuildWorker = Optional.empty();

    public BranchLoad(QueueClient client, List<PlantedBranch> branches) {
        this.client = client;
        this.branches = branches;
    }

    /** Submits one branch at a time, which fixes the winner of each conflict, and waits for every verdict. */
    public void runLoad() {
        branches.forEach(branch -> client.submitBranch(new BranchSubmitRequest(branch.name(), branch.name())));
        for (PlantedBranch branch : branches) {
            Polling.requireCondition("a verdict on " + branch.name(), () -> pollVerdict(branch), PROGRESS_TIMEOUT);
        }
    }

    /**
     * If the progress timeout is running for an endless change, returns the worker of its oldest running build. Such a
     * change has no verdict until two builds have reached their timeout.
     */
    public Optional<String> findEndlessBuildWorker() {
        return endlessBuildWorker;
    }

    public void awaitIdleQueue() {
        Polling.requireCondition(
                "the release of every slot", () -> EventSource.isIdle(client.getQueueSummary()), PROGRESS_TIMEOUT);
    }

    public List<CheckResult> checkVerdicts() {
        List<String> wrongVerdicts = new ArrayList<>();
        List<String> wrongLogs = new ArrayList<>();
        int logCount = 0;
        for (PlantedBranch branch : branches) {
            ChangeDetail change = client.getChange(branch.name());
            VerdictDetail verdict = Objects.requireNonNull(change.verdict());
            if (change.state() != branch.expectedState()) {
                wrongVerdicts.add(change.id() + " " + ApiJson.formatEnum(change.state()) + ": " + verdict.message());
            }
            if (change.state() == ChangeState.FAILED && verdict.build() != null) {
                logCount++;
                findLogError(change.id(), verdict.build()).ifPresent(wrongLogs::add);
            }
        }
        return List.of(
                CheckResult.ofViolations(
                        "verdicts",
                        "clients",
                        "each of " + branches.size() + " changes has its expected verdict",
                        wrongVerdicts),
                CheckResult.ofViolations(
                        "logs",
                        "clients",
                        "each of " + logCount + " builds that failed a change has its log",
                        wrongLogs));
    }

    /** Returns whether the change of {@code branch} is final. */
    private boolean pollVerdict(PlantedBranch branch) {
        ChangeDetail change = client.getChange(branch.name(), Duration.ofSeconds(1));
        boolean isFinal = change.state().isFinal();
        endlessBuildWorker = isFinal || !branch.hasEndlessBuild()
                ? Optional.empty()
                : change.builds().stream()
                        .filter(build -> build.state() == BuildDetail.State.RUNNING)
                        .map(BuildDetail::worker)
                        .findFirst();
        return isFinal;
    }

    private Optional<String> findLogError(String change, String build) {
        try {
            String text = client.getBuildLog(build).text();
            return text.contains(" + " + change + "\n") && text.contains("mergeq: failed: ")
                    ? Optional.empty()
                    : Optional.of(build + " has a wrong log");
        } catch (ApiException e) {
            return Optional.ofNullable(e.getMessage());
        }
    }
}
