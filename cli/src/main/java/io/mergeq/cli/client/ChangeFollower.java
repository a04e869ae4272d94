package io.mergeq.cli.client;

import io.mergeq.api.ApiException;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.client.QueueClient;
import io.mergeq.core.BuildResult;
import io.mergeq.core.BuildState;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Follows a change until it is final, and reports each change of its progress. It outlasts any outage. */
final class ChangeFollower {
    private static final Duration POLL_WAIT = Duration.ofSeconds(1);

    private final QueueClient client;
    private final Consumer<String> progress;

    ChangeFollower(QueueClient client, Consumer<String> progress) {
        this.client = client;
        this.progress = progress;
    }

    ChangeDetail awaitVerdict(String id) {
        String previousReport = "";
        while (true) {
            String report;
            try {
                ChangeDetail change = client.getChange(id, POLL_WAIT);
                if (change.state().isFinal()) {
                    return change;
                }
                report = describeProgress(change);
            } catch (ApiException e) {
                if (!e.getCode().isRetryable() || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                report = "retrying: " + e.getMessage();
            }
            if (!report.equals(previousReport)) {
                progress.accept(TerminalText.sanitizeText(id + " " + report));
                previousReport = report;
            }
        }
    }

    private static String describeProgress(ChangeDetail change) {
        return "pending: " + change.dependencies().size() + " unresolved dependencies; builds: "
                + countBuilds(change, build -> build.state() == BuildState.RUNNING) + " running, "
                + countBuilds(change, build -> build.result() == BuildResult.PASSED) + " passed, "
                + countBuilds(change, build -> build.result() == BuildResult.FAILED) + " failed";
    }

    private static long countBuilds(ChangeDetail change, Predicate<BuildDetail> filter) {
        return change.builds().stream().filter(filter).count();
    }
}
