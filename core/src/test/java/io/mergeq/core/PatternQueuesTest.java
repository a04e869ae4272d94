package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatternQueuesTest {
    private static final QueueName RELEASE = new QueueName("release");
    private static final QueueSettings PATTERN = new QueueSettings("", "release/*", 1, 10, 1);
    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());

    @BeforeEach
    void createQueues() {
        applyCommand(new Control.SetQueue(RELEASE, PATTERN, "admin"));
        applyCommand(createChild("release/1"));
    }

    @Test
    void patternMatchesNonemptyPart() {
        assertThat(PATTERN.matchBranch("release/1/x")).isEqualTo("1/x");
        assertThat(PATTERN.matchBranch("release/")).isNull();
        assertThat(PATTERN.withMainline("", "v*v").matchBranch("v")).isNull();
        assertThat(PATTERN.withMainline("", "v*-lts").matchBranch("v2-lts")).isEqualTo("2");
    }

    @ParameterizedTest
    @CsvSource({
        "'', release/3.*, true",
        "'', rel*, true",
        "'', *-lts, true",
        "'', release-*, false",
        "/other, release/3.*, false",
        "'', v*.1-lts, true",
        "'', v*-rc, false"
    })
    void patternIsRejectedIfItOverlapsAnother(String repository, String branch, boolean expectedRejection) {
        applyCommand(new Control.SetQueue(new QueueName("lts"), PATTERN.withMainline("", "v*-lts"), "admin"));

        Command addition =
                new Control.SetQueue(new QueueName("new"), PATTERN.withMainline(repository, branch), "admin");

        assertThat(machine.applyCommand(0, addition).rejection() != null).isEqualTo(expectedRejection);
    }

    @Test
    void pauseAppliesToPresentAndFutureChildren() {
        applyCommand(
                new Command.InQueue(RELEASE, new Command.ApplyControl(new Control.PauseLanding("freeze", "admin"), 0)));
        applyCommand(createChild("release/2"));

        assertThat(listPausedQueues()).containsExactly("release", "release/1", "release/2");
        applyCommand(new Command.InQueue(RELEASE, new Control.ResumeLanding("admin")));
        assertThat(listPausedQueues()).isEmpty();
    }

    @Test
    void repeatedPauseDoesNotUndoResumptionOfChild() {
        Command pause =
                new Command.InQueue(RELEASE, new Command.ApplyControl(new Control.PauseLanding("freeze", "admin"), 0));
        applyCommand(pause);
        applyCommand(new Command.InQueue(new QueueName("release/1"), new Control.ResumeLanding("admin")));
        applyCommand(pause);

        assertThat(listPausedQueues()).containsExactly("release");
    }

    @Test
    void ownPauseOutlastsAnEqualPauseOfThePattern() {
        applyCommand(createChild("release/2"));
        Control pause = new Control.PauseLanding("freeze", "admin");
        applyCommand(new Command.InQueue(new QueueName("release/1"), pause));
        applyCommand(new Command.InQueue(RELEASE, pause));
        applyCommand(new Command.InQueue(RELEASE, new Control.ResumeLanding("admin")));

        assertThat(listPausedQueues()).containsExactly("release/1");
    }

    @Test
    void stricterPauseOfThePatternAppliesUntilItsResumption() {
        QueueName child = new QueueName("release/1");
        applyCommand(new Command.InQueue(child, new Control.PauseLanding("freeze", "ada", true)));
        machine.applyCommand(5, new Command.InQueue(RELEASE, new Control.PauseLanding("incident", "bob")));
        QueueStateMachine restored =
                QueueStateMachine.restoreSnapshot(machine.createSnapshot(), new InMemoryChangeHistory());
        QueueView queue = Objects.requireNonNull(restored.getCluster().findQueue(child));
        assertThat(queue.getLandingPause()).isEqualTo(new LandingPause("bob", "incident", 5, false));

        restored.applyCommand(9, new Command.InQueue(RELEASE, new Control.ResumeLanding("bob")));
        assertThat(queue.getLandingPause()).isEqualTo(new LandingPause("ada", "freeze", 0, true));
    }

    @Test
    void pauseOfAllQueuesReachesNewChildrenAndRestoresEveryEarlierState() {
        applyCommand(new Command.InQueue(RELEASE, new Control.PauseLanding("freeze", "ada")));
        applyCommand(new Command.InQueue(new QueueName("release/1"), new Control.ResumeLanding("ada")));
        applyCommand(new Command.InQueue(RELEASE, new Control.PauseLanding("incident", "bob", false, true)));
        applyCommand(createChild("release/2"));
        assertThat(listPausedQueues()).containsExactly("release", "release/1", "release/2");

        applyCommand(new Command.InQueue(RELEASE, new Control.ResumeLanding("bob", true)));

        assertThat(listPausedQueues()).containsExactly("release", "release/2");
    }

    @Test
    void childrenFollowTheSettingsOfTheirParent() {
        applyCommand(new Control.SetQueue(RELEASE, new QueueSettings("", "release/*", 3, 10, 1), "admin"));

        assertThat(machine.getCluster().getQueues())
                .extracting(queue ->
                        queue.getSettings().branch() + ":" + queue.getSettings().weight())
                .containsExactly(":1", "release/*:3", "release/1:3");
        assertThat(machine.applyCommand(0, createChild("release/2")).rejection())
                .isNotNull();
    }

    @Test
    void switchToMergeCommitsRequiresEmptyChildren() {
        applyCommand(new Command.InQueue(new QueueName("release/1"), createSubmission()));
        QueueSettings settings = PATTERN.withOverrides(new QueueOverrides("merge", null, null, null));

        assertThat(machine.applyCommand(0, new Control.SetQueue(RELEASE, settings, "admin"))
                        .rejection())
                .isNotNull();
    }

    @Test
    void removalNeedsEmptyChildrenAndRemovesThem() {
        QueueName child = new QueueName("release/1");
        applyCommand(new Command.InQueue(child, createSubmission()));
        assertThat(machine.applyCommand(0, new Control.RemoveQueue(RELEASE, "admin"))
                        .rejection())
                .isNotNull();

        applyCommand(new Command.InQueue(child, new Command.CancelChange(new ChangeId("a"), "admin", true)));
        applyCommand(new Control.RemoveQueue(RELEASE, "admin"));

        assertThat(machine.getCluster().getQueues())
                .extracting(QueueView::getName)
                .containsExactly(QueueName.DEFAULT);
    }

    @Test
    void childWithItsOwnPauseOrSettingsOutlastsItsBranch() {
        QueueName child = new QueueName("release/1");
        Command removal = new Control.RemoveQueue(child, "mergeq", /* onlyIfInherited= */ true);
        applyCommand(new Command.InQueue(child, new Control.PauseLanding("freeze", "admin")));
        assertThat(machine.applyCommand(0, removal).rejection()).isNotNull();

        applyCommand(new Command.InQueue(child, new Control.ResumeLanding("admin")));
        applyCommand(new Command.InQueue(RELEASE, new Control.PauseLanding("all", "admin")));
        applyCommand(new Control.SetQueue(child, new QueueSettings("", "release/1", 2, 10, 1), "admin"));
        assertThat(machine.applyCommand(0, removal).rejection()).isNotNull();

        applyCommand(new Control.SetQueue(RELEASE, PATTERN, "admin"));
        applyCommand(removal);
    }

    @Test
    void patternAcceptsNoChange() {
        assertThat(machine.applyCommand(0, new Command.InQueue(RELEASE, createSubmission()))
                        .rejection())
                .isNotNull();
    }

    private List<String> listPausedQueues() {
        return machine.getCluster().getQueues().stream()
                .filter(queue -> queue.getLandingPause() != null)
                .map(queue -> queue.getName().value())
                .toList();
    }

    private static Command createChild(String branch) {
        return new Control.SetQueue(
                new QueueName(branch), PATTERN.withMainline("", branch).withOrigin(false, RELEASE), "mergeq");
    }

    private static Command createSubmission() {
        return new Command.SubmitChange(new Submission(
                new ChangeSpec(new ChangeId("a"), "alice", "title", List.of("target"), 1, null),
                new Payload("test", "", List.of()),
                "alice",
                "digest"));
    }

    private void applyCommand(Command command) {
        assertThat(machine.applyCommand(0, command).rejection()).isNull();
    }
}
