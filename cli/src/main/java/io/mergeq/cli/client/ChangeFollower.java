package io.mergeq.cli.client;

import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.cli.TerminalText;
import io.mergeq.config.ClientConfig;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows a change until it is final, and reports each change of its progress. It outlasts any outage. */
final class ChangeFollower {
    private static final Duration MIN_POLL_WAIT = Duration.ofSeconds(1);
    private static final Duration MAX_POLL_WAIT = Duration.ofSeconds(5);
    private static final long FREQUENT_POLLING_MS = 60_000;

    /** A fraction of the estimated latency. */
    private static final double ESTIMATE_TOLERANCE = 0.15;

    private final Supplier<ClientConfig> configLoader;
    private final Consumer<String> progress;
    private final Set<String> reportedTexts = new HashSet<>();
    private String previousReport = "";
    private @Nullable String previousWarning;
    private long reportedLatencyMs;

    ChangeFollower(Supplier<ClientConfig> configLoader, Consumer<String> progress) {
        this.configLoader = configLoader;
        this.progress = progress;
    }

    ChangeDetail awaitVerdict(String id) {
        ReconnectingClient client = new ReconnectingClient(configLoader, error -> reportError(id + " " + error));
        long ageMs = 0;
        while (true) {
            Duration wait = ageMs < FREQUENT_POLLING_MS ? MIN_POLL_WAIT : MAX_POLL_WAIT;
            ChangeExplanation explanation = client.sendRequest(queue -> queue.explainChange(id, wait));
            if (explanation.change().state().isFinal()) {
                return explanation.change();
            }
            reportExplanation(explanation);
            ageMs = explanation.timeMs() - explanation.change().computeStartMs();
        }
    }

    private void reportError(String report) {
        if (!report.equals(previousReport)) {
            progress.accept(TerminalText.sanitizeText(report));
            previousReport = report;
        }
    }

    /** Reports new progress, a new warning, or an estimate that has moved by more than {@link #ESTIMATE_TOLERANCE}. */
    private void reportExplanation(ChangeExplanation explanation) {
        ChangeDetail change = explanation.change();
        String estimateText = explanation.estimate() == null ? null : ExplanationText.formatEstimate(explanation);
        String report = change.id() + " " + describeProgress(change)
                + (estimateText == null || explanation.waitReason() == ChangeExplanation.WaitReason.PAUSED
                        ? ". " + explanation.summary()
                        : "");
        long latencyMs =
                explanation.estimate() == null ? 0 : explanation.estimate().landAtMs() - change.computeStartMs();
        if (!report.equals(previousReport)
                || Math.abs(latencyMs - reportedLatencyMs) > ESTIMATE_TOLERANCE * reportedLatencyMs) {
            progress.accept(TerminalText.sanitizeText(estimateText == null ? report : report + "; " + estimateText));
            previousReport = report;
            reportedLatencyMs = latencyMs;
        }
        if (explanation.nextStep() != null) {
            reportOnce(ExplanationText.formatNextStep(change.id(), explanation.nextStep()));
        }
        if (explanation.notice() != null) {
            reportOnce(change.id() + " notice: " + explanation.notice());
        }
        String warning = explanation.warning();
        if (!Objects.equals(warning, previousWarning)) {
            progress.accept(TerminalText.sanitizeText(
                    change.id() + (warning == null ? " warning withdrawn" : " warning: " + warning)));
            previousWarning = warning;
        }
    }

    /** A change can alternate between building and waiting many times, so each text appears once. */
    private void reportOnce(String text) {
        if (reportedTexts.add(text)) {
            progress.accept(TerminalText.sanitizeText(text));
        }
    }

    private static String describeProgress(ChangeDetail change) {
        return "pending: " + change.dependencyCount() + " unresolved dependencies; builds: "
                + countBuilds(change, build -> build.state() == BuildDetail.State.RUNNING) + " running, "
                + countBuilds(change, build -> build.result() == BuildDetail.Result.PASSED) + " passed, "
                + countBuilds(change, build -> build.result() == BuildDetail.Result.FAILED) + " failed";
    }

    private static long countBuilds(ChangeDetail change, Predicate<BuildDetail> filter) {
        return change.builds().stream().filter(filter).count();
    }
}
