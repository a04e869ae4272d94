package io.mergeq.core;

import static io.mergeq.core.command.Command.InQueue.addressCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSource;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SeveralQueuesTest {
    private static final QueueName TOOLS = new QueueName("tools");
    private static final SessionId SESSION = new SessionId("worker");

    private final InMemoryChangeHistory replicaHistory = new InMemoryChangeHistory();
    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private QueueStateMachine replica = new QueueStateMachine(replicaHistory);

    @BeforeEach
    void createCluster() {
        applyCommand(new Command.InitializeQueue(3));
        applyCommand(new Command.OpenSession(SESSION, "worker", 10, 0, List.of("linux")));
        applyCommand(createQueue(TOOLS, Integer.MAX_VALUE));
    }

    @Test
    void changesOfDifferentQueuesDoNotConflict() {
        submitChange(QueueName.DEFAULT, "first");
        submitChange(TOOLS, "second");

        Transition transition = passBuild(fundBuild(TOOLS, "second"));

        assertThat(getQueue(TOOLS).findVerdict(new ChangeId("second")))
                .isInstanceOfSatisfying(
                        Verdict.Landed.class,
                        landed -> assertThat(landed.mainlineIndex()).isZero());
        assertThat(machine.getView().findVerdict(new ChangeId("second"))).isNull();
        assertThat(transition.queues()).containsOnly(TOOLS);
        assertThat(transition.selectQueue(QueueName.DEFAULT).events()).isEmpty();
    }

    @Test
    void queuesShareTheBudget() {
        List.of("a", "b").forEach(id -> fundBuild(QueueName.DEFAULT, submitChange(QueueName.DEFAULT, id)));
        BuildId build = fundBuild(TOOLS, submitChange(TOOLS, "c"));
        submitChange(TOOLS, "d");

        assertThat(findRejection(createFunding(TOOLS, "d"))).isEqualTo(Rejection.Reason.NO_FREE_SLOT);
        passBuild(build);
        assertThat(machine.getView().getLedger().getFreeSlotCount()).isEqualTo(1);
    }

    @Test
    void maxSlotsLimitsOnlyItsQueue() {
        applyCommand(createQueue(TOOLS, 1));
        fundBuild(TOOLS, submitChange(TOOLS, "a"));

        assertThat(findRejection(createFunding(TOOLS, submitChange(TOOLS, "b"))))
                .isEqualTo(Rejection.Reason.NO_FREE_SLOT);
        assertThat(machine.getView().getLedger().getFreeSlotCount()).isEqualTo(2);
    }

    @Test
    void pauseAndOutageStopOnlyTheirQueue() {
        BuildId pausedBuild = fundBuild(TOOLS, submitChange(TOOLS, "paused"));
        applyCommand(addressCommand(TOOLS, new Control.PauseLanding("freeze", "admin")));
        applyCommand(addressCommand(TOOLS, new AttributionCommand.SetOutage(new Outage(0, BuildId.UNKNOWN, true))));

        passBuild(pausedBuild);
        passBuild(fundBuild(QueueName.DEFAULT, submitChange(QueueName.DEFAULT, "other")));

        assertThat(getQueue(TOOLS).getLedger().getFreeSlotCount()).isZero();
        assertThat(getQueue(TOOLS).getFinalCount(FinalState.LANDED)).isZero();
        assertThat(machine.getView().getFinalCount(FinalState.LANDED)).isEqualTo(1);
    }

    @Test
    void controlIsStaleOnlyAfterAnotherOneOfItsQueue() {
        applyCommand(addressCommand(TOOLS, new Command.ApplyControl(new Control.PauseLanding("freeze", "ada"), 0)));
        Command resumption = new Command.ApplyControl(new Control.ResumeLanding("bob"), 0);

        assertThat(findRejection(addressCommand(TOOLS, resumption))).isEqualTo(Rejection.Reason.STALE_CONTROL);
        assertThat(findRejection(resumption)).isNull();
    }

    @Test
    void closedSessionEndsItsRunsInEveryQueue() {
        fundBuild(TOOLS, submitChange(TOOLS, "a"));
        fundBuild(QueueName.DEFAULT, submitChange(QueueName.DEFAULT, "b"));

        Transition transition = applyCommand(new Command.CloseSession(SESSION));

        assertThat(machine.getCluster().getLedger().countChargedSlots()).isZero();
        assertThat(transition.queues()).containsExactly(TOOLS, QueueName.DEFAULT, QueueName.DEFAULT);
        assertThat(transition.selectQueue(TOOLS).events())
                .hasExactlyElementsOfTypes(QueueEvent.BuildFinished.class, QueueEvent.SessionClosed.class);
    }

    @Test
    void waitingJobGetsTheSlotThatAnotherQueueReleases() {
        applyCommand(addressCommand(
                TOOLS,
                new MainlineCommand.UpdateMainline(
                        new MainlineUpdate(null, "c0", false, List.of(), false, List.of(), List.of()), 0)));
        List<RequiredJob> jobs = Stream.of("lint", "test")
                .map(name -> new RequiredJob(name, "make", List.of("linux"), List.of()))
                .toList();
        applyCommand(addressCommand(TOOLS, new MainlineCommand.RequireJobs("c0", jobs)));
        BuildId otherBuild = fundBuild(QueueName.DEFAULT, submitChange(QueueName.DEFAULT, "a"));
        fundBuild(QueueName.DEFAULT, submitChange(QueueName.DEFAULT, "b"));
        fundBuild(TOOLS, submitChange(TOOLS, "c"));
        assertThat(getQueue(TOOLS).getLedger().countChargedSlots()).isEqualTo(1);

        passBuild(otherBuild);

        assertThat(getQueue(TOOLS).getLedger().countChargedSlots()).isEqualTo(2);
    }

    @Test
    void changeBelongsToOneQueue() {
        submitChange(TOOLS, "a");

        assertThat(findRejection(TestQueue.createSubmission("a", null, "t")))
                .isEqualTo(Rejection.Reason.CONFLICTING_CONTENT);
        assertThat(findRejection(TestQueue.createSubmission("b", "a", "t"))).isEqualTo(Rejection.Reason.UNKNOWN_PARENT);
        assertThat(findRejection(new Command.CancelChange(new ChangeId("a"), "admin", true)))
                .isEqualTo(Rejection.Reason.UNKNOWN_CHANGE);
        assertThat(machine.getCluster().findQueueOf(new ChangeId("a"))).isSameAs(getQueue(TOOLS));
    }

    @Test
    void queueIsRemovedOnlyWhenItIsEmptyAndItsSuccessorStartsAnew() {
        Command removal = new Control.RemoveQueue(TOOLS, "admin");
        BuildId build = fundBuild(TOOLS, submitChange(TOOLS, "a"));
        assertThat(findRejection(removal)).isEqualTo(Rejection.Reason.INVALID_ARGUMENT);
        passBuild(build);

        applyCommand(removal);
        assertThat(findRejection(createFunding(TOOLS, "a"))).isEqualTo(Rejection.Reason.UNKNOWN_QUEUE);
        applyCommand(createQueue(TOOLS, 5));

        assertThat(getQueue(TOOLS).findVerdict(new ChangeId("a"))).isNull();
        assertThat(findRejection(addressCommand(TOOLS, TestQueue.createSubmission("a", null, "t"))))
                .isEqualTo(Rejection.Reason.CONFLICTING_CONTENT);
        assertThat(findRejection(new Control.RemoveQueue(QueueName.DEFAULT, "admin")))
                .isEqualTo(Rejection.Reason.INVALID_ARGUMENT);
    }

    @Test
    void mainlineHasOneQueue() {
        QueueSettings settings = getQueue(TOOLS).getSettings();

        assertThat(findRejection(new Control.SetQueue(new QueueName("copy"), settings, "admin")))
                .isEqualTo(Rejection.Reason.INVALID_ARGUMENT);
        assertThat(findRejection(new Control.SetQueue(QueueName.DEFAULT, settings, "admin")))
                .isEqualTo(Rejection.Reason.INVALID_ARGUMENT);
    }

    @Test
    void workerWithoutQueueSupportGetsOnlyTheUnchangedDefaultQueue() {
        applyCommand(new Command.SetSessionLimits(SESSION, SessionLimits.NO_QUEUE_SUPPORT));

        assertThat(findRejection(createFunding(TOOLS, submitChange(TOOLS, "a"))))
                .isEqualTo(Rejection.Reason.NO_FREE_SLOT);
        assertThat(machine.getView().getLedger().hasLegacyWorker()).isTrue();
        assertThat(getWorkerName(fundBuild(QueueName.DEFAULT, submitChange(QueueName.DEFAULT, "b"))))
                .isEqualTo("worker");

        applyCommand(new Command.OpenSession(new SessionId("new"), "new", 1, 0, List.of("linux")));
        assertThat(getWorkerName(fundBuild(TOOLS, "a"))).isEqualTo("new");
        applyCommand(new Control.SetQueue(
                QueueName.DEFAULT,
                QueueSettings.INITIAL.withOverrides(new QueueOverrides(null, null, "make", null)),
                "admin"));
        assertThat(machine.getView().getLedger().getFreeSlotCount()).isZero();
    }

    @Test
    void workerGetsNoBuildOfARepositoryThatItCannotReach() {
        applyCommand(new Command.SetSessionLimits(SESSION, new SessionLimits(false, List.of("tools"))));

        assertThat(findRejection(createFunding(TOOLS, submitChange(TOOLS, "a"))))
                .isEqualTo(Rejection.Reason.NO_FREE_SLOT);
        assertThat(machine.getView().getLedger().getFreeSlotCount()).isEqualTo(3);
        applyCommand(new Command.SetSessionLimits(SESSION, SessionLimits.NONE));
        assertThat(getWorkerName(fundBuild(TOOLS, "a"))).isEqualTo("worker");
    }

    @Test
    void buildsOfAFurtherRepositoryStayOnOneWorkerWhileItHasSlots() {
        List.of("x", "y", "z")
                .forEach(name ->
                        applyCommand(new Command.OpenSession(new SessionId(name), name, 10, 0, List.of("linux"))));

        List<BuildId> builds = Stream.of("a", "b", "c")
                .map(id -> fundBuild(TOOLS, submitChange(TOOLS, id)))
                .toList();

        assertThat(builds.stream().map(this::getWorkerName).distinct()).hasSize(1);
        assertThat(machine.createBuildRequest(machine.getCluster().getLedger().findRun(builds.get(0)))
                        .source())
                .isEqualTo(new BuildSource(TOOLS, "tools", "main", null, null, BuildSource.Access.NONE));
    }

    @Test
    void buildsOfAFurtherBranchStayOnOneWorkerWhileThoseOfTheDefaultQueueSpread() {
        QueueName release = new QueueName("release");
        applyCommand(new Control.SetQueue(release, new QueueSettings("", "release", 1, 10, 1), "admin"));
        applyCommand(new Control.SetBudget(10, "admin"));
        List.of("x", "y", "z").forEach(name -> applyCommand(new Command.OpenSession(new SessionId(name), name, 20)));

        assertThat(Stream.of("a", "b", "c")
                        .map(id -> getWorkerName(fundBuild(QueueName.DEFAULT, submitChange(QueueName.DEFAULT, id)))))
                .doesNotHaveDuplicates();
        assertThat(Stream.of("d", "e", "f")
                        .map(id -> getWorkerName(fundBuild(release, submitChange(release, id))))
                        .distinct())
                .hasSize(1);
    }

    private String getWorkerName(BuildId build) {
        return machine.getCluster().getLedger().findRun(build).getSpec().workerName();
    }

    private static Command createQueue(QueueName name, int maxSlots) {
        return new Control.SetQueue(name, new QueueSettings(name.value(), "main", 1, maxSlots, 1), "admin");
    }

    private static Command createFunding(QueueName queue, String id) {
        return addressCommand(queue, new Command.FundBuild(new ChangeId(id), BuildKind.SPECULATIVE, List.of()));
    }

    private QueueView getQueue(QueueName name) {
        return machine.getCluster().findQueue(name);
    }

    private String submitChange(QueueName queue, String id) {
        applyCommand(addressCommand(queue, TestQueue.createSubmission(id, null, "t")));
        return id;
    }

    private BuildId fundBuild(QueueName queue, String id) {
        return ((QueueEvent.BuildFunded)
                        applyCommand(createFunding(queue, id)).events().get(0))
                .build()
                .id();
    }

    private Transition passBuild(BuildId build) {
        return applyCommand(new Command.FinishBuild(build, SESSION, BuildReport.of(BuildResult.PASSED)));
    }

    private Transition applyCommand(Command command) {
        Transition transition = applyToBothMachines(command);
        assertThat(transition.rejection()).isNull();
        return transition;
    }

    private Rejection.Reason findRejection(Command command) {
        Rejection rejection = applyToBothMachines(command).rejection();
        return rejection == null ? null : rejection.reason();
    }

    /** The replica is restored from its snapshot before every command. */
    private Transition applyToBothMachines(Command command) {
        replica = QueueStateMachine.restoreSnapshot(replica.createSnapshot(), replicaHistory);
        Transition transition = machine.applyCommand(1, command);
        assertThat(replica.applyCommand(1, command)).isEqualTo(transition);
        assertThat(replica.createSnapshot()).isEqualTo(machine.createSnapshot());
        return transition;
    }
}
