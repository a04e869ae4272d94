package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A queue with groups. After each command it checks a restored replica, and that the mainline equals a tested tree on the landed targets. */
final class GroupQueue {
    static final SessionId SESSION = new SessionId("worker");

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final InMemoryChangeHistory replicaHistory = new InMemoryChangeHistory();
    private final Map<ChangeId, ChangeSpec> specs = new HashMap<>();
    private final Map<BuildId, BuildRequest> requests = new HashMap<>();
    private final Map<BuildId, List<ChangeId>> trees = new HashMap<>();
    private final Set<BuildId> passedBuilds = new HashSet<>();
    private QueueStateMachine replica = new QueueStateMachine(replicaHistory);

    final QueueView view = machine.getView();
    final List<ChangeId> mainline = new ArrayList<>();
    int groupLandingCount;

    GroupQueue() {
        applyCommand(new Command.InitializeQueue(12));
        applyCommand(new Command.OpenSession(SESSION, "worker", 12));
        applyCommand(new Control.SetQueue(QueueName.DEFAULT, new QueueSettings("", "", 1, 100, 4), "admin"));
    }

    void connectRepository() {
        applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "c0", false, List.of(), false, List.of(), List.of()), 0));
    }

    void submitChange(String id, String parent, String... targets) {
        applyCommand(TestQueue.createSubmission(id, parent, targets));
    }

    BuildId fundBuild(Command funding) {
        applyCommand(funding);
        return new BuildId(view.getLastBuildId());
    }

    void finishBuild(BuildId build, BuildResult result) {
        applyCommand(new Command.FinishBuild(build, SESSION, BuildReport.of(result)));
    }

    BuildRequest getRequest(BuildId build) {
        return requests.get(build);
    }

    void applyCommand(Command command) {
        assertThat(findRejection(command)).isNull();
    }

    Rejection.Reason findRejection(Command command) {
        replica = QueueStateMachine.restoreSnapshot(replica.createSnapshot(), replicaHistory);
        Transition transition = machine.applyCommand(view.getTimeMs() + 10_000, command);
        assertThat(replica.applyCommand(transition.timeMs(), command)).isEqualTo(transition);
        assertThat(replica.createSnapshot()).isEqualTo(machine.createSnapshot());
        checkEvents(transition.events());
        for (Run run : replica.getCluster().getLedger().getRuns()) {
            if (run.isRunning()) {
                assertThat(replica.createBuildRequest(run).changes())
                        .isEqualTo(requests.get(run.getId()).changes());
            }
        }
        return transition.rejection() == null ? null : transition.rejection().reason();
    }

    private void checkEvents(List<QueueEvent> events) {
        List<ChangeOutcome> landings = new ArrayList<>();
        for (QueueEvent event : events) {
            if (event instanceof QueueEvent.ChangeAccepted accepted) {
                specs.put(accepted.spec().id(), accepted.spec());
            } else if (event instanceof QueueEvent.BuildFunded funded) {
                BuildId id = funded.build().id();
                requests.put(
                        id,
                        machine.createBuildRequest(
                                machine.getCluster().getLedger().findRun(id)));
                trees.put(
                        id,
                        Stream.concat(
                                        mainline.stream(),
                                        requests.get(id).changes().stream().map(BuildRequest.TreeChange::id))
                                .toList());
            } else if (event instanceof QueueEvent.BuildFinished finished
                    && finished.report().result() == BuildResult.PASSED
                    && finished.build().kind() != BuildKind.PROBE) {
                passedBuilds.add(finished.build().id());
            } else if (event instanceof QueueEvent.ChangeResolved resolved
                    && resolved.outcome().isLanded()) {
                landings.add(resolved.outcome());
            }
        }
        for (int start = 0, end; start < landings.size(); start = end) {
            BuildId build = getLandingBuild(landings.get(start));
            for (end = start;
                    end < landings.size() && getLandingBuild(landings.get(end)).equals(build);
                    end++) {
                mainline.add(landings.get(end).spec().id());
            }
            checkLanding(build, landings.subList(start, end));
        }
    }

    private void checkLanding(BuildId build, List<ChangeOutcome> landings) {
        assertThat(passedBuilds).contains(build);
        for (ChangeOutcome landing : landings) {
            BuildSpec spec = landing.builds().stream()
                    .map(BuildRecord::spec)
                    .filter(other -> other.id().equals(build))
                    .findFirst()
                    .orElseThrow();
            assertThat(mainline)
                    .containsAll(spec.members().stream()
                            .map(BuildSpec.Member::change)
                            .toList());
            groupLandingCount += spec.members().isEmpty() ? 0 : 1;
            List<String> targets = specs.values().stream()
                    .flatMap(other -> other.targets().stream())
                    .filter(target -> !target.equals(ChangeSpec.ALL_TARGETS)
                            && landing.spec().affectsTarget(target))
                    .distinct()
                    .toList();
            for (String target : targets) {
                assertThat(selectChanges(mainline, target))
                        .as("target %s after build %s", target, build)
                        .isEqualTo(selectChanges(trees.get(build), target));
            }
        }
    }

    private List<ChangeId> selectChanges(List<ChangeId> ids, String target) {
        return ids.stream().filter(id -> specs.get(id).affectsTarget(target)).toList();
    }

    private static BuildId getLandingBuild(ChangeOutcome outcome) {
        return ((Verdict.Landed) outcome.verdict()).build();
    }
}
