package io.mergeq.coordinator.whatif;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import java.util.List;

/** A cluster with a budget of 10 and four slots, whose history a test writes. */
final class RecordedQueues {
    static final SessionId SESSION = new SessionId("session");

    final InMemoryQueueService service = new InMemoryQueueService();
    private long buildCount;

    RecordedQueues() {
        applyCommand(0, new Command.InitializeQueue(10));
        applyCommand(0, new Command.RaiseRulesVersion(RulesVersion.LATEST));
        applyCommand(0, new Command.OpenSession(SESSION, "worker", 4));
    }

    /** The payload is no valid simulation, so a replay that read it would fail. */
    void submitChange(long timeMs, QueueName queue, String id) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", List.of("x"), 1, null);
        applyCommand(
                timeMs,
                Command.InQueue.addressCommand(
                        queue,
                        new Command.SubmitChange(
                                new Submission(spec, new Payload("test", "", List.of()), "author", ""))));
    }

    /** Submits a change, and funds its build. */
    BuildId startChange(long timeMs, QueueName queue, String id) {
        submitChange(timeMs, queue, id);
        applyCommand(
                timeMs,
                Command.InQueue.addressCommand(
                        queue, new Command.FundBuild(new ChangeId(id), BuildKind.SPECULATIVE, List.of())));
        return new BuildId(++buildCount);
    }

    /** Lands a change with a build of one minute. */
    void landChange(long timeMs, QueueName queue, String id) {
        BuildId build = startChange(timeMs, queue, id);
        applyCommand(timeMs + 60_000, new Command.FinishBuild(build, SESSION, BuildReport.of(BuildResult.PASSED)));
    }

    void applyCommand(long timeMs, Command command) {
        assertThat(service.applyCommand(timeMs, command)).isEmpty();
    }
}
