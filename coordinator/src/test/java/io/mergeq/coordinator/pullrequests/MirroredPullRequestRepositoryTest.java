package io.mergeq.coordinator.pullrequests;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.codehost.reconciler.PullRequestRepository;
import io.mergeq.codehost.reconciler.PullRequestRepository.LandingStatus;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.LandingRange;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.Mirror;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MirroredPullRequestRepositoryTest {
    private final InMemoryQueueService service = new InMemoryQueueService();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void landingThatRemoteLacksIsUnresolvedUntilQueueFollows(boolean isRollback, @TempDir Path directory)
            throws IOException {
        TestRemote remote = new TestRemote(directory);
        String base = remote.resolveRevision("main");
        String commit = remote.pushToMainline(Map.of("file", "1"));
        Verdict.Landed landing = new Verdict.Landed(BuildId.UNKNOWN, 0, commit);
        service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        recordTip(null, commit);
        PullRequestRepository repository =
                new MirroredPullRequestRepository(service, Mirror.open(directory.resolve("mirror"), remote.getUrl()));
        assertThat(repository.readLandingStatus(base, landing)).isEqualTo(LandingStatus.CONFIRMED);

        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", base);
        assertThat(repository.readLandingStatus(base, landing)).isEqualTo(LandingStatus.UNRESOLVED);

        if (isRollback) {
            service.applyCommand(new MainlineCommand.SetRollback(
                    commit, new MainlineRollback(base, null, List.of(new LandingRange(0, 1)), List.of(), null)));
            service.applyCommand(new Control.ResolveRollback(base, MainlineRollback.Action.ACCEPT_LOSS, "admin"));
        }
        recordTip(commit, base);
        assertThat(repository.readLandingStatus(base, landing))
                .isEqualTo(isRollback ? LandingStatus.LOST : LandingStatus.CONFIRMED);
    }

    private void recordTip(String oldCommit, String commit) {
        service.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(oldCommit, commit, oldCommit != null, List.of(), false, List.of(), List.of()), 0));
    }
}
