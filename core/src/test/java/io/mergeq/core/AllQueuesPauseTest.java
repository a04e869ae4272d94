package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.ApplyToAllQueues;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AllQueuesPauseTest {
    private static final QueueName TOOLS = new QueueName("tools");
    private static final Control PAUSE = new Control.PauseLanding("incident", "ada", false, true);
    private static final Control RESUME = new Control.ResumeLanding("ada", true);

    private TestQueue queue = new TestQueue();

    @Test
    void pauseCoversLaterQueuesUntilAllAreResumed() {
        addQueue("docs", "");
        applyToAll(PAUSE);
        queue.applyCommand(new Control.ResumeLanding("ada"));
        queue.replicas.restoreReplica();

        addQueue("stable", "");
        assertThat(listPausedQueues()).containsExactly("docs", "stable");

        applyToAll(RESUME);
        addQueue("tools", "/tools");
        assertThat(listPausedQueues()).isEmpty();
    }

    @Test
    void pauseThatEveryQueueHasEndedCoversNoLaterQueue() {
        applyToAll(PAUSE);
        queue.applyCommand(new Control.ResumeLanding("ada"));

        addQueue("stable", "");

        assertThat(listPausedQueues()).isEmpty();
    }

    @Test
    void expiredPauseCoversNoLaterQueue() {
        applyToAll(new Control.PauseLanding("release", "ada", false, true, 60_000L));
        addQueue("stable", "");
        assertThat(listPausedQueues()).containsExactly("default", "stable");

        queue.advanceTime(60_000);
        addQueue("tools", "/tools");
        assertThat(listPausedQueues()).doesNotContain("tools");
    }

    @Test
    void rejectedPauseTakesEffectInNoQueue() {
        addQueue("tools", "/tools");
        applyToAll(new Control.PauseLanding("incident", "bob", false, true), "/tools");

        queue.assertRejected(
                createCommand(new Control.PauseLanding("release", "ada", false, true, 60_000L)),
                Rejection.Reason.INVALID_ARGUMENT);

        addQueue("stable", "");
        assertThat(listPausedQueues()).containsExactly("tools");
    }

    @Test
    void staleResumeTakesEffectInNoQueue() {
        addQueue("tools", "/tools");
        applyToAll(PAUSE);
        Command resume = createCommand(RESUME);
        queue.applyCommand(new Command.InQueue(
                TOOLS,
                new Command.ApplyControl(
                        new Control.PauseLanding("own", "bob"), queue.getView().getControlVersion())));

        queue.assertRejected(resume, Rejection.Reason.STALE_CONTROL);

        assertThat(listPausedQueues()).containsExactly("default", "tools");
    }

    @Test
    void administratorOfOneRepositoryResumesOnlyItsQueues() {
        addQueue("tools", "/tools");
        applyToAll(PAUSE);

        applyToAll(RESUME, "/tools");

        addQueue("stable", "");
        assertThat(listPausedQueues()).containsExactly("default", "stable");
    }

    @ParameterizedTest
    @ValueSource(strings = {LandingPause.RESTORE_ACTOR, LandingPause.RECOVERY_ACTOR, LandingPause.BACKUP_ACTOR})
    void pauseOfNewEpochCoversLaterQueuesUntilItsEnd(String actor) {
        queue.applyCommand(new Control.PauseLanding("restored", actor));
        addQueue("stable", "");
        assertThat(listPausedQueues()).containsExactly("default", "stable");

        applyToAll(RESUME);
        addQueue("tools", "/tools");
        assertThat(listPausedQueues())
                .isEqualTo(actor.equals(LandingPause.BACKUP_ACTOR) ? List.of("default") : List.of());
    }

    @Test
    void pauseFromBeforeAnUpgradeCoversLaterQueues() {
        queue = TestQueue.createWithRules(RulesVersion.V5);
        queue.applyCommand(PAUSE);
        addQueue("stable", "");

        queue.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V6));
        addQueue("tools", "/tools");

        assertThat(listPausedQueues()).containsExactly("default", "tools");
    }

    private void applyToAll(Control control, String... repositories) {
        queue.applyCommand(createCommand(control, repositories));
    }

    private Command createCommand(Control control, String... repositories) {
        return new ApplyToAllQueues(control, queue.getView().getControlVersion(), List.of(repositories));
    }

    private void addQueue(String name, String repository) {
        queue.applyCommand(
                new Control.SetQueue(new QueueName(name), new QueueSettings(repository, name, 1, 10, 1), "ada"));
    }

    private List<String> listPausedQueues() {
        return queue.getView().getCluster().getQueues().stream()
                .filter(other -> other.getLandingPause() != null)
                .map(other -> other.getName().value())
                .toList();
    }
}
