package io.mergeq.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.cluster.ClusterPlanner;
import io.mergeq.planner.progress.PlannerListener;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Several queues and workers in virtual time, driven by a {@link ClusterPlanner}. A build passes unless the test says otherwise. */
public final class PlannedCluster {
    /** The mean duration of a build that passes. */
    public static final long BUILD_MS = 600_000;

    private static final long FAILURE_MS = BUILD_MS / 10;
    private static final long CANCEL_MS = 5_000;

    private record Report(long timeMs, BuildSpec build, BuildResult result) {}

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final PriorityQueue<Report> reports = new PriorityQueue<>(Comparator.comparingLong(Report::timeMs)
            .thenComparingLong(report -> report.build().id().value()));
    private final Map<String, ChangeOutcome> outcomes = new HashMap<>();
    private final List<QueueEvent> events = new ArrayList<>();
    private final Random random = new Random(1);
    private final Function<QueueView, Planner> plannerFactory;
    private BiPredicate<String, BuildSpec> failurePredicate = (queue, build) -> false;
    private ToDoubleFunction<BuildSpec> durationFactor = build -> 1;
    private Planner planner;
    private long nowMs;

    public PlannedCluster(int workerCount, int slotsPerWorker) {
        this(workerCount, slotsPerWorker, queue -> createPlanner(Policy.DEFAULT, queue));
    }

    public PlannedCluster(int workerCount, int slotsPerWorker, Function<QueueView, Planner> plannerFactory) {
        this.plannerFactory = plannerFactory;
        replacePlanner();
        applyCommand(new Command.InitializeQueue(workerCount * slotsPerWorker));
        for (int index = 0; index < workerCount; index++) {
            applyCommand(new Command.OpenSession(new SessionId("session" + index), "worker" + index, slotsPerWorker));
        }
    }

    public static Planner createPlanner(Policy policy, QueueView queue) {
        return ClusterPlanner.createQueuePlanner(
                queue, outcomes -> policy.createPlanner(queue, outcomes), List::of, PlannerListener.STRICT);
    }

    /** Rebuilds the planner from replicated state, as a restarted coordinator does. */
    public void replacePlanner() {
        planner = new ClusterPlanner(getCluster(), plannerFactory);
    }

    /** Sets which builds, by the name of their queue, fail from now on. */
    public void setFailurePredicate(BiPredicate<String, BuildSpec> predicate) {
        failurePredicate = predicate;
    }

    public void setDurationFactor(ToDoubleFunction<BuildSpec> factor) {
        durationFactor = factor;
    }

    public void setQueue(String name, int weight, int maxSlots) {
        applyCommand(new Control.SetQueue(
                new QueueName(name), new QueueSettings(name, "main", weight, maxSlots, 1), "actor"));
    }

    public void addQueues(String... names) {
        List.of(names).forEach(name -> setQueue(name, 1, Integer.MAX_VALUE));
    }

    public ClusterView getCluster() {
        return machine.getCluster();
    }

    public QueueView getQueue(String name) {
        return getCluster().findQueue(new QueueName(name));
    }

    public int countSlots(String queue) {
        return getQueue(queue).getLedger().countChargedSlots();
    }

    public ChangeOutcome findOutcome(String id) {
        return outcomes.get(id);
    }

    public <E> List<E> listEvents(Class<E> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Submits {@code count} changes without a common target, whose ids are {@code prefix} and an index. */
    public void submitChanges(String queue, String prefix, int count, Priority priority) {
        IntStream.range(0, count).forEach(index -> submitChange(queue, prefix + index, prefix + index, null, priority));
    }

    public void submitChange(String queue, String id, String target, String parent, Priority priority) {
        submitChange(queue, id, List.of(target), parent, priority);
    }

    public void submitChange(String queue, String id, List<String> targets, String parent, Priority priority) {
        ChangeSpec spec = new ChangeSpec(
                new ChangeId(id), "author", "", targets, 10, parent == null ? null : new ChangeId(parent), priority);
        applyCommand(
                queue,
                new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "submitter", id)));
    }

    public void applyCommand(String queue, Command command) {
        applyCommand(Command.InQueue.addressCommand(new QueueName(queue), command));
    }

    public void applyCommand(Command command) {
        assertThat(executeCommand(command).rejection())
                .as("rejection of %s", command)
                .isNull();
    }

    /** Plans, and finishes the builds that are due, for {@code durationMs}. */
    public void advanceTime(long durationMs) {
        long endMs = nowMs + durationMs;
        runRounds();
        while (nowMs < endMs) {
            long reportMs = reports.isEmpty() ? endMs : reports.element().timeMs();
            nowMs = Math.min(Math.min(endMs, reportMs), Math.max(nowMs + 1, planner.getNextRoundAtMs()));
            while (!reports.isEmpty() && reports.element().timeMs() <= nowMs) {
                Report report = reports.remove();
                BuildSpec build = report.build();
                executeCommand(new Command.FinishBuild(build.id(), build.session(), BuildReport.of(report.result())));
            }
            runRounds();
        }
    }

    private void runRounds() {
        boolean hasEffect = true;
        for (int round = 0; hasEffect; round++) {
            assertThat(round).as("rounds in one instant").isLessThan(10_000);
            hasEffect = false;
            for (Command command : planner.planRound(nowMs)) {
                hasEffect |= !executeCommand(command).events().isEmpty();
            }
        }
    }

    private Transition executeCommand(Command command) {
        Transition transition = machine.applyCommand(nowMs, command);
        for (int index = 0; index < transition.events().size(); index++) {
            QueueEvent event = transition.events().get(index);
            events.add(event);
            if (event instanceof QueueEvent.BuildFunded funded) {
                boolean fails =
                        failurePredicate.test(transition.queues().get(index).value(), funded.build());
                long durationMs = Math.round((fails ? FAILURE_MS : BUILD_MS)
                        * durationFactor.applyAsDouble(funded.build())
                        * random.nextDouble(0.7, 1.3));
                reports.add(new Report(
                        nowMs + durationMs, funded.build(), fails ? BuildResult.FAILED : BuildResult.PASSED));
            } else if (event instanceof QueueEvent.BuildCancelRequested request) {
                reports.removeIf(
                        report -> report.build().id().equals(request.build().id()));
                reports.add(new Report(nowMs + CANCEL_MS, request.build(), BuildResult.CANCELLED));
            } else if (event instanceof QueueEvent.ChangeResolved resolved) {
                outcomes.put(resolved.outcome().spec().id().value(), resolved.outcome());
            }
        }
        planner.observeTransition(transition);
        return transition;
    }
}
