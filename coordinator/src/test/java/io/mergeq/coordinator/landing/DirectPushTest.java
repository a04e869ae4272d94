package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.targets.GraphEdit;
import io.mergeq.git.targets.Target;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectPushTest {
    private LandingFixture queue;

    @BeforeEach
    void submitIndependentChanges(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
        queue.submitChange("affected", "x/a", "a");
        queue.submitChange("other", "y/b", "b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void redoesOnlyAffectedBuilds(boolean duringIntent) throws IOException {
        queue.runBuilds("affected", "other");
        if (duringIntent) {
            queue.runStep();
        }
        String directPush = pushDirectly("x/direct", "direct");
        queue.assertLanded("other");

        queue.runBuilds("affected");
        queue.runLander();
        queue.assertLanded("other", "affected");
        assertThat(queue.remote.resolveRevision("main~2")).isEqualTo(directPush);
    }

    @Test
    void buildsBranchOnDirectPushThatLanderHasNotSeen() throws IOException {
        BranchFixture branches = new BranchFixture(queue);
        queue.remote.pushToMainline(Map.of("z/version", "1.1"));

        branches.submitNewBranch("next", "main", Map.of("z/version", "1.2"));
        queue.runBuilds("next");
        queue.runLander();

        queue.assertLanded("next");
    }

    @Test
    void cancelsOnlyAffectedRunningBuilds() throws IOException {
        queue.fundBuild("affected");
        queue.fundBuild("other");
        pushDirectly("x/direct", "direct");

        assertThat(queue.getChange("affected").getRunningBuilds()).isEmpty();
        assertThat(queue.getChange("other").getRunningBuilds()).hasSize(1);
    }

    @Test
    void cancelsBuildOfGraphEditAcceptedDuringAnalysis() throws IOException {
        GitChange branch = queue.remote.createBranch(
                "edge",
                Map.of(TargetAnalyzer.TARGETS_FILE, LandingFixture.TARGETS.replace("[z/]", "[z/], dependencies: [x]")));
        ChangeSpec spec = new ChangeSpec(new ChangeId("edge"), "ada", "", List.of("z"), 1, null);
        GraphEdit edit = new GraphEdit(List.of("z"), List.of(new Target("z", List.of(), List.of("x"))), false);
        AcceptedBranch change =
                new AcceptedBranch(spec, branch, new AcceptedBranch.Analysis(List.of(), null, null, edit, null));
        queue.runBeforeNextCommand(() -> {
            queue.applyCommand(new Command.SubmitChange(new Submission(spec, change.toPayload(), "ada", "")));
            queue.fundBuild("edge");
        });
        queue.fundBuild("other");
        String directPush = pushDirectly("x/direct", "direct");

        assertThat(queue.getMainline().getCommit()).isEqualTo(directPush);
        assertThat(queue.getChange("edge").getRunningBuilds()).isEmpty();
        assertThat(queue.getChange("other").getRunningBuilds()).hasSize(1);
    }

    @Test
    void keepsDirectPushThatRacesWithLanding() throws IOException {
        String directPush = queue.remote
                .createBranch("direct", Map.of("z/direct", "direct"))
                .commit();
        queue.remote.installHook("update", "rm hooks/update; git update-ref refs/heads/main " + directPush);
        queue.runBuilds("affected", "other");
        queue.runLander();

        queue.assertLanded("affected", "other");
        assertThat(queue.remote.resolveRevision("main~2")).isEqualTo(directPush);
    }

    @Test
    void widensTargetsWhenDirectPushAddsEdge() throws IOException {
        pushDirectly(TargetAnalyzer.TARGETS_FILE, LandingFixture.TARGETS.replace("[z/]", "[z/], dependencies: [y]"));
        assertThat(queue.getChange("other").getSpec().affectsTarget("z")).isTrue();
        assertThat(queue.getMainline().getHeldChanges()).isEmpty();
    }

    @Test
    void holdsAffectedChangesUntilFixLands() throws IOException {
        pushDirectly("x/direct", "defect");
        queue.submitChange("late", "x/late", "late");
        queue.submitChange("fix", "x/direct", "fixed");
        queue.runBuilds("other");
        queue.runLander();
        queue.assertLanded("other");
        assertThat(queue.getMainline().getBreakage().targets()).containsExactly("x");
        assertThat(queue.getChange("affected").getHoldReason()).isEqualTo(HoldReason.MAINLINE_BROKEN);

        queue.buildAndProposeFailure("late");
        assertThat(queue.getChange("late").getHoldReason()).isEqualTo(HoldReason.MAINLINE_BROKEN);
        queue.runBuilds("fix");
        queue.runLander();
        queue.runBuilds();
        assertThat(queue.getMainline().getBreakage()).isNull();

        queue.runBuilds("affected", "late");
        queue.runLander();
        queue.assertLanded("other", "fix", "affected", "late");
    }

    @Test
    void releasesHeldChangesAfterDirectFix() throws IOException {
        pushDirectly("x/direct", "defect");
        queue.runBuilds();
        assertThat(queue.getMainline().getHeldChanges()).hasSize(1);

        pushDirectly("x/direct", "fixed");
        queue.runBuilds();
        assertThat(queue.getMainline().getHeldChanges()).isEmpty();
        assertThat(queue.getMainline().isVerified()).isTrue();
    }

    @Test
    void failsDefectiveChangeAfterHarmlessDirectPush() throws IOException {
        queue.submitChange("defective", "z/c", "defect");
        pushDirectly("z/direct", "direct");
        queue.buildAndProposeFailure("defective");
        queue.assertFailed("defective", FailureReason.BUILD_FAILED, "failed");
    }

    @Test
    void cancellingHeldParentFailsItsChild() throws IOException {
        pushDirectly("x/direct", "defect");
        queue.runBuilds();
        queue.submitChange(queue.remote.createBranch("child", "affected", Map.of("z/c", "c")), "z", "affected");
        assertThat(queue.getChange("child").getHoldReason()).isEqualTo(HoldReason.PARENT_HELD);

        assertThat(queue.cancelChange("affected")).isNull();
        queue.assertFailed("child", FailureReason.PARENT_NOT_LANDED, "affected");
    }

    @Test
    void holdsChangesThatRewriteAffects() throws IOException {
        String removedCommit = pushDirectly("x/removed", "one");
        queue.submitChange("editor", "x/removed", "two");
        queue.runBuilds("affected", "other", "editor");
        queue.applyCommand(new Control.PauseLanding("", "admin"));
        moveMainline("main~1");
        assertThat(queue.getMainline().getLastRewrite().oldCommit()).isEqualTo(removedCommit);
        assertThat(queue.getChange("affected").getHoldReason()).isEqualTo(HoldReason.MAINLINE_REWRITTEN);
        assertThat(queue.getChange("other").getHoldReason()).isNull();
        assertThat(queue.getView()
                        .listChangesByAuthor(queue.getChange("other").getSpec().author()))
                .containsExactlyElementsOf(queue.getView().getPendingAndHeldChanges());
        assertThat(queue.getView().listChangesByTarget("x"))
                .containsExactly(queue.getChange("affected"), queue.getChange("editor"));

        queue.runBuilds();
        assertThat(queue.getChange("affected").getHoldReason()).isNull();
        assertThat(queue.getChange("editor").getHoldReason()).isEqualTo(HoldReason.REWRITE_CONFLICT);

        moveMainline(removedCommit);
        queue.runBuilds("affected", "editor");
        queue.applyCommand(new Control.ResumeLanding("admin"));
        queue.runLander();
        queue.assertLanded("affected", "other", "editor");
    }

    @Test
    void landingDoesNotRestoreCommitThatRewriteRemoved() throws IOException {
        pushDirectly("x/secret", "secret");
        queue.submitChange("later", "z/c", "c");
        moveMainline("main~1");
        queue.runBuilds("later");
        queue.runLander();

        queue.assertLanded("later");
        assertThatThrownBy(() -> queue.remote.readMainlineFile("x/secret")).isInstanceOf(GitException.class);
    }

    private String pushDirectly(String path, String content) throws IOException {
        String commit = queue.remote.pushToMainline(Map.of(path, content));
        queue.runLander();
        return commit;
    }

    private void moveMainline(String revision) throws IOException {
        queue.remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", revision);
        queue.replaceLeader();
        queue.runLander();
    }
}
