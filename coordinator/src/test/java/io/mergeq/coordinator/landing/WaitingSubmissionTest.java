package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.ChangeId;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.SubmissionProgress;
import io.mergeq.git.submission.SubmissionResult;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The mainline moves while the branch {@code slow} waits for the target command, which names no inputs. */
class WaitingSubmissionTest {
    private static final BranchRequest REQUEST = new BranchRequest(new ChangeId("slow"), "slow", "ada", false);
    private static final Map<String, String> EDGE_FROM_Z_TO_X =
            Map.of(TargetAnalyzer.TARGETS_FILE, LandingFixture.TARGETS.replace("[z/]", "[z/], dependencies: [x]"));

    private final LandingFixture queue;
    private final BranchFixture waiting;
    private final SubmissionProgress progress = new SubmissionProgress();
    private final Path releaseFile;
    private final Path runLog;

    WaitingSubmissionTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        releaseFile = directory.resolve("released");
        runLog = directory.resolve("runs");
        queue.targetCommand = Optional.of("""
                if test -e x/slow; then echo >>'%s'; until test -e '%s'; do sleep 0.02; done; fi
                cat .mergeq/targets.yaml""".formatted(runLog, releaseFile));
        waiting = new BranchFixture(queue);
        queue.targetCommand = Optional.empty();
        queue.remote.createBranch("slow", Map.of("x/slow", "1"));
        waiting.getSubmitter().warmUpCaches(waiting.getMirror().fetchMainline());
        assertThat(waiting.getSubmitter().trySubmitBranch(REQUEST, progress, () -> 0))
                .isEmpty();
    }

    @AfterEach
    void releaseCommand() throws IOException {
        Files.writeString(releaseFile, "");
    }

    @Test
    void continuesAfterALandingWithoutAnotherRunAndWithTheLandedEdge() throws IOException {
        BranchFixture others = new BranchFixture(queue);
        others.submitNewBranch("edge", "main", EDGE_FROM_Z_TO_X);
        others.buildAndLand("edge");
        queue.assertLanded("edge");
        waiting.searchIntents();

        finishSubmission();

        assertThat(queue.getChange("slow").getSpec().targets()).containsExactly("x", "z");
        assertThat(queue.getChange("slow").getSpec().admissionDelayMs()).isEqualTo(7_000);
        assertThat(Files.readAllLines(runLog)).hasSize(1);
    }

    @Test
    void isAnalyzedAgainAfterADirectPush() throws IOException {
        queue.remote.pushToMainline(EDGE_FROM_Z_TO_X);
        queue.runLander();

        finishSubmission();

        assertThat(queue.getChange("slow").getSpec().targets()).containsExactly("x", "z");
        assertThat(Files.readAllLines(runLog)).hasSize(2);
    }

    private void finishSubmission() throws IOException {
        releaseCommand();
        Optional<SubmissionResult> result = Optional.empty();
        while (result.isEmpty()) {
            progress.getTicket().getReadiness().join();
            result = waiting.getSubmitter().trySubmitBranch(REQUEST, progress, () -> 7_000);
        }
        assertThat(result).contains(new SubmissionResult.Accepted(REQUEST.id()));
    }
}
