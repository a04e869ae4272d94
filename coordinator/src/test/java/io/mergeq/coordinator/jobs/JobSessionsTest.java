package io.mergeq.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.JobClaim;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobSessionsTest {
    private final QueueStore store = QueueStore.createInMemory();

    @Test
    void oldestWaitingBuildCanMoveToAnIdleJob() {
        applyCommands(new Command.InitializeQueue(8), new Command.RaiseRulesVersion(RulesVersion.LATEST));
        for (String name : List.of("job-1", "job-2")) {
            ChangeSpec spec = new ChangeSpec(new ChangeId(name), "author", "", List.of(name), 1, null);
            applyCommands(
                    new Command.OpenSession(SessionId.forJob(0, name), name, 1),
                    new Command.SubmitChange(new Submission(
                            spec, SimulationPayloads.toPayload(SimulationSpec.of(1, 0, List.of())), "author", name)),
                    new Command.FundBuild(spec.id(), BuildKind.SPECULATIVE, List.of()));
        }
        SessionId idleSession = SessionId.forJob(0, "job-3");
        applyCommands(new Command.OpenSession(idleSession, "job-3", 1));
        assertThat(JobSessions.readQueue(store.getView(), "job-").movableBuilds())
                .isEmpty();

        applyCommands(new Command.ClaimSession(idleSession, new JobClaim("claim", null)));

        assertThat(JobSessions.readQueue(store.getView(), "job-").movableBuilds())
                .containsExactly(new BuildId(1));
    }

    private void applyCommands(Command... commands) {
        store.applyEntry(new CommandBatch(0, List.of(commands)), transition -> {});
    }
}
