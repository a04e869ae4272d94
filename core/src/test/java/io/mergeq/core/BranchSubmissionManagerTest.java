package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.AuthorRules;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.Submission;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BranchSubmissionManagerTest {
    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());

    @BeforeEach
    void acceptFirstChange() {
        moveMainline(null, "first");
        assertThat(submitBranch("a", 0, 1)).isTrue();
    }

    @Test
    void onlySubmissionWithSameKeyInvalidatesAnalysis() {
        assertThat(submitBranch("b", 1, 2, 3)).isTrue();
        assertThat(submitBranch("c", 1, 1, 4)).isTrue();
        assertThat(submitBranch("d", 1, 5, 3)).isFalse();
        assertThat(submitBranch("d", 2, 5, 3)).isTrue();
    }

    @Test
    void submissionWithoutKeysConflictsWithEveryConcurrentOne() {
        assertThat(submitBranch("b", 0)).isFalse();
        assertThat(submitBranch("b", 1)).isTrue();
        assertThat(submitBranch("c", 1, 2)).isFalse();
    }

    @Test
    void directPushInvalidatesEveryAnalysis() {
        moveMainline("first", "second");

        assertThat(submitBranch("b", 1, 2)).isFalse();
    }

    @Test
    void authorAtLimitMayOnlySupersedeOwnChange() {
        machine.applyCommand(
                0,
                new Control.SetQueue(
                        QueueName.DEFAULT,
                        QueueSettings.INITIAL.withAuthorRules(new AuthorRules(List.of(), 1)),
                        "admin"));

        assertThat(submitBranch("b", 1)).isFalse();
        assertThat(submitBranch("b", 1, new ChangeId("a"), List.of())).isTrue();
    }

    @Test
    void aliasesAndIdsOfOneQueueAreUsedInAllOthers() {
        QueueName tools = new QueueName("tools");
        machine.applyCommand(0, new Control.SetQueue(tools, new QueueSettings("/tools", "", 1, 10, 1), "admin"));
        machine.applyCommand(0, new Command.InQueue(tools, TestQueue.createSubmission("tool", null, "x")));
        assertThat(recordAlias(QueueName.DEFAULT, "fix", "a")).isTrue();
        assertThat(recordAlias(tools, "other", "tool")).isTrue();

        assertThat(recordAlias(tools, "fix", "tool")).isFalse();
        assertThat(recordAlias(tools, "a", "tool")).isFalse();
        assertThat(submitBranch("other", machine.getView().getNextSequence())).isFalse();
        assertThat(submitBranch("new", machine.getView().getNextSequence())).isTrue();
    }

    private boolean recordAlias(QueueName queue, String id, String change) {
        Command alias = new Command.RecordAlias(new ChangeId(id), new ChangeId(change));
        return machine.applyCommand(0, Command.InQueue.addressCommand(queue, alias))
                        .rejection()
                == null;
    }

    private void moveMainline(String oldCommit, String commit) {
        var update = new MainlineUpdate(oldCommit, commit, false, List.of(), false, List.of(), List.of());
        machine.applyCommand(
                0, new MainlineCommand.UpdateMainline(update, machine.getView().getNextSequence()));
    }

    private boolean submitBranch(String id, long expectedSequence, Integer... keys) {
        return submitBranch(id, expectedSequence, null, List.of(keys));
    }

    private boolean submitBranch(String id, long expectedSequence, ChangeId supersedes, List<Integer> keys) {
        var spec = new ChangeSpec(new ChangeId(id), "ada", "", List.of("x"), 1, null);
        var submission = new Submission(spec, new Payload("test", "", List.of()), "ada", id);
        var branch = new BranchSubmission(
                submission,
                expectedSequence,
                "first",
                1,
                supersedes,
                false,
                null,
                keys,
                List.of(),
                List.of(),
                List.of());
        return machine.applyCommand(0, new Command.SubmitBranch(branch)).rejection() == null;
    }
}
