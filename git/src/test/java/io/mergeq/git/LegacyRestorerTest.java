package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Payload;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The change {@code again} has a payload of release 0.4, and a squashed base that added the file {@code library}. */
class LegacyRestorerTest {
    private static final BuildReport PASS = BuildReport.of(BuildResult.PASSED);
    private static final BuildReport FAILURE = BuildReport.of(BuildResult.FAILED);

    private final TestRemote remote;
    private final Mirror mirror;
    private final LegacyRestorer restorer;
    private final BuildRequest.TreeChange other;
    private BuildRequest.TreeChange again;
    private List<String> files = List.of();

    LegacyRestorerTest(@TempDir Path directory) throws IOException {
        remote = new TestRemote(directory);
        mirror = Mirror.open(directory.resolve("mirror"), remote.getUrl());
        restorer = new LegacyRestorer(mirror);
        other = createChange(
                "other", remote.createBranch("other", Map.of("other", "1")).toPayload());
        String parent = remote.createBranch("parent", Map.of("library", "1")).commit();
        GitChangeProto.GitChange.Builder payload =
                remote.createBranch("again", parent, Map.of("fix", "1")).toProto();
        payload.addSquashedBasesBuilder()
                .setCommit(parent)
                .setMainlineCommit(remote.pushToMainline(Map.of("library", "1", "landing", "1")));
        again = createChange("again", GitChange.createPayload(payload.build()));
    }

    @Test
    void restoresRevertedBaseOfDependency() throws IOException {
        revertLanding();

        BuildRequest request = applyChanges(again, other);

        assertThat(files).contains("library", "fix", "other");
        assertThat(restorer.amendReport(request, PASS).message()).isEqualTo(LegacyRestorer.RESTORATION_MESSAGE);
        assertThat(restorer.amendReport(request, FAILURE)).isEqualTo(FAILURE);
    }

    @Test
    void headThatFailsWithoutItsRevertedBaseIsNoDefect() throws IOException {
        revertLanding();

        BuildRequest request = applyChanges(other, again);

        assertThat(files).doesNotContain("library");
        assertThat(restorer.amendReport(request, PASS)).isEqualTo(PASS);
        assertThat(restorer.amendReport(request, FAILURE).mergeFailure()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresNothingWithoutRevertOrForCurrentLeader(boolean isCurrentLeader) throws IOException {
        if (isCurrentLeader) {
            revertLanding();
            again = createChange("again", GitChange.removeAnalysis(again.payload()));
        }

        BuildRequest request = applyChanges(again, other);

        assertThat(restorer.amendReport(request, PASS)).isEqualTo(PASS);
    }

    private void revertLanding() throws IOException {
        remote.checkOutRevision("main");
        remote.getCloneGit().runCommand("rm", "library");
        remote.commitAndPush("main", "Revert");
    }

    private BuildRequest applyChanges(BuildRequest.TreeChange... changes) throws IOException {
        String mainline = mirror.fetchMainline();
        mirror.fetchCommits(ChangeApplier.listRequiredCommits(mainline, List.of(changes)));
        String tip = new ChangeApplier(mirror)
                .applyFetchedChanges(mainline, List.of(changes), ChangeApplier.TRIAL_TIME_S, restorer)
                .tip();
        files = mirror.getGit().runCommand("ls-tree", "-z", "--name-only", tip).splitFields();
        return new BuildRequest(
                new BuildId(1),
                BuildKind.SPECULATIVE,
                0,
                List.of(),
                List.of(changes),
                Set.of(),
                mainline,
                List.of(),
                0,
                null);
    }

    private static BuildRequest.TreeChange createChange(String id, Payload payload) {
        return new BuildRequest.TreeChange(new ChangeId(id), payload);
    }
}
