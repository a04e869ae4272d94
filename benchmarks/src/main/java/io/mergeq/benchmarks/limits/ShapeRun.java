package io.mergeq.benchmarks.limits;

import com.google.common.collect.Lists;
import io.mergeq.coordinator.submission.ChangeBatches;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Submits the backlog of a {@link LoadShape}, and applies the operations of workers and administrators to it in a random order. */
final class ShapeRun {
    private static final long BUILD_DURATION_MS = 18 * 60_000;
    private static final int WORKER_SLOT_COUNT = 8;
    private static final String ACTOR = "admin";

    // The default limits of a request and of admission.
    private static final int MAX_BATCH_SIZE = 1_000;
    private static final int MAX_BATCH_TARGET_COUNT = 200_000;
    private static final long MAX_PENDING_BYTES = 3L << 28;

    /** The reports or urgencies that arrive together. */
    private static final int ENTRY_SIZE = 16;

    private final LoadShape shape;
    private final StepMonitor monitor;
    private final MeasuredCluster cluster;
    private final SplittableRandom random;
    private final long operationTimeoutNs;
    private final Map<ChangeId, String> defectiveTargets = new HashMap<>();
    private final List<Operation> operations = new ArrayList<>(List.of(
            new Operation("results", this::finishBuilds),
            new Operation("results", this::finishBuilds),
            new Operation("urgent", this::toggleUrgency),
            new Operation("many urgent", this::makeBacklogUrgent),
            new Operation("cancel", this::cancelChanges),
            new Operation("confirm", this::restoreAndConfirm),
            new Operation("resume", this::pauseAndResume),
            new Operation("budget", this::lowerBudget)));
    private int nextChangeIndex;
    private long deadlineNs;
    private long maxHeapBytes;

    private record Operation(String name, Runnable action) {}

    /** An operation that consists of many entries omits those that remain after {@code operationTimeoutS}. */
    ShapeRun(long seed, LoadShape shape, StepMonitor monitor, double operationTimeoutS) {
        this.shape = shape;
        this.monitor = monitor;
        this.cluster = new MeasuredCluster(monitor);
        this.random = new SplittableRandom(seed).split();
        this.operationTimeoutNs = Math.round(operationTimeoutS * 1e9);
        operations.add(new Operation("restart", cluster::replacePlanner));
    }

    /** Returns the greatest live heap in bytes. */
    long runOperations() {
        runOperation(new Operation("submit", () -> {
            deadlineNs += 4 * operationTimeoutNs;
            addQueues();
            if (shape.startsWithWorkers()) {
                openSessions();
            }
            fillQueues();
        }));
        runOperation(new Operation("connect", this::openSessions));
        runOperation(new Operation("snapshot", this::measureHeap));
        while (!operations.isEmpty()) {
            runOperation(new Operation("refill", this::fillQueues));
            runOperation(operations.remove(random.nextInt(operations.size())));
        }
        runOperation(new Operation("snapshot", this::measureHeap));
        return maxHeapBytes;
    }

    int getSubmittedCount() {
        return nextChangeIndex;
    }

    private void runOperation(Operation operation) {
        monitor.startOperation(operation.name);
        deadlineNs = System.nanoTime() + operationTimeoutNs;
        operation.action.run();
        cluster.completePlanning(System.nanoTime() + operationTimeoutNs);
    }

    private void measureHeap() {
        maxHeapBytes = Math.max(maxHeapBytes, cluster.measureHeapBytes());
    }

    private void addQueues() {
        cluster.applyEntry(List.of(new Command.InitializeQueue(shape.budget())));
        for (int index = 0; index < shape.queueCount(); index++) {
            QueueName name = createQueueName(index);
            QueueSettings settings =
                    new QueueSettings(name.value(), "main", 1, Integer.MAX_VALUE, shape.maxGroupSize());
            cluster.applyEntry(List.of(new Control.SetQueue(name, settings, ACTOR)));
        }
    }

    private void openSessions() {
        List<Command> commands = IntStream.range(0, shape.budget() / WORKER_SLOT_COUNT)
                .<Command>mapToObj(index ->
                        new Command.OpenSession(new SessionId("session" + index), "worker" + index, WORKER_SLOT_COUNT))
                .toList();
        Lists.partition(commands, 100).forEach(cluster::applyEntry);
    }

    private void fillQueues() {
        for (int index = 0; index < shape.queueCount(); index++) {
            int freeCount =
                    shape.changeCount() / shape.queueCount() - getQueue(index).countPendingAndHeldChanges();
            submitChanges(index, freeCount, 0.8);
        }
    }

    /** Submits up to {@code count} changes, while the pending ones take less than {@code byteShare} of what admission allows. */
    private void submitChanges(int queueIndex, int count, double byteShare) {
        ChangeSpec previous = null;
        int index = 0;
        while (index < count && hasTime()) {
            List<Command> batch = new ArrayList<>();
            long usedBytes = cluster.getView().getQueues().stream()
                    .mapToLong(QueueView::estimatePendingBytes)
                    .sum();
            if (usedBytes > byteShare * MAX_PENDING_BYTES) {
                return;
            }
            for (int targetCount = 0;
                    index < count && batch.size() < MAX_BATCH_SIZE && targetCount < MAX_BATCH_TARGET_COUNT;
                    index++) {
                ChangeSpec parent = index % shape.stackDepth() == 0 ? null : previous;
                previous = createSpec(parent);
                targetCount += previous.targets().size();
                Submission submission =
                        new Submission(previous, new Payload("benchmark", "", List.of()), ACTOR, previous.title());
                batch.add(Command.InQueue.addressCommand(
                        createQueueName(queueIndex), new Command.SubmitChange(submission)));
            }
            cluster.advanceTime(1_000);
            cluster.applyEntry(batch);
        }
    }

    private ChangeSpec createSpec(@Nullable ChangeSpec parent) {
        ChangeId id = new ChangeId("change-" + nextChangeIndex++);
        List<String> targets = parent == null ? shape.drawTargets(random) : parent.targets();
        if (random.nextDouble() < shape.defectShare()) {
            String target = targets.get(0);
            defectiveTargets.put(id, target.equals(ChangeSpec.ALL_TARGETS) ? "//" + id + ":test" : target);
        }
        return new ChangeSpec(
                id,
                "author",
                id.value(),
                targets,
                50,
                parent == null ? null : parent.id(),
                random.nextDouble() < shape.lowPriorityShare() ? Priority.LOW : Priority.NORMAL);
    }

    /** Finishes every build that holds a slot, in a random order, within one build duration. */
    private void finishBuilds() {
        List<Map.Entry<QueueView, Build>> builds = new ArrayList<>();
        for (QueueView queue : cluster.getView().getQueues()) {
            queue.getLedger().getChargedBuilds().forEach(build -> builds.add(Map.entry(queue, build)));
        }
        Collections.shuffle(builds, new Random(random.nextLong()));
        cluster.advanceTime(BUILD_DURATION_MS / 2);
        for (List<Map.Entry<QueueView, Build>> entry : Lists.partition(builds, ENTRY_SIZE)) {
            if (hasTime()) {
                cluster.advanceTime(BUILD_DURATION_MS * entry.size() / builds.size());
                cluster.applyEntry(entry.stream()
                        .<Command>map(each -> new Command.FinishBuild(
                                each.getValue().getId(),
                                each.getValue().getSpec().session(),
                                createReport(each.getKey(), each.getValue())))
                        .toList());
            }
        }
    }

    private BuildReport createReport(QueueView queue, Build build) {
        if (build.getRecord().state() != BuildState.RUNNING) {
            return BuildReport.of(BuildResult.CANCELLED);
        }
        List<String> failedTargets = Stream.concat(
                        build.getSpec().assumesLanded().listIds(queue).stream(),
                        build.getMembers().stream().map(PendingChange::getId))
                .map(defectiveTargets::get)
                .filter(target -> target != null && build.affectsTarget(target))
                .distinct()
                .limit(TestResults.MAX_FAILED_TEST_COUNT)
                .toList();
        if (failedTargets.isEmpty()) {
            return BuildReport.of(BuildResult.PASSED);
        }
        List<FailedTest> tests = IntStream.range(0, shape.failedTestCount())
                .mapToObj(index ->
                        new FailedTest(failedTargets.get(index % failedTargets.size()), "test" + index, "failed"))
                .toList();
        return new BuildReport(BuildResult.FAILED, failedTargets, "")
                .withTestResults(new TestResults(tests, List.of(), false, false));
    }

    private void toggleUrgency() {
        List<ChangeId> ids = listUndecidedIds();
        for (ChangeId id : ids.subList(Math.max(0, ids.size() - 1), ids.size())) {
            applyToFirstQueue(new Control.SetChangeUrgent(id, true, ACTOR));
            applyToFirstQueue(new Control.SetChangeUrgent(id, false, ACTOR));
        }
    }

    private void makeBacklogUrgent() {
        for (List<ChangeId> entry : Lists.partition(Lists.reverse(listUndecidedIds()), ENTRY_SIZE)) {
            if (hasTime()) {
                cluster.advanceTime(1_000);
                applyToFirstQueue(entry, id -> new Control.SetChangeUrgent(id, true, ACTOR));
            }
        }
    }

    private void cancelChanges() {
        List<ChangeId> ids = listUndecidedIds();
        for (List<ChangeId> entry :
                ChangeBatches.divideChanges(getQueue(0), ids.subList(0, Math.min(ids.size() / 2, MAX_BATCH_SIZE)))) {
            applyToFirstQueue(entry, id -> new Command.CancelChange(id, ACTOR, true));
        }
    }

    /** Follows the manual's steps after a restore: later submissions are repeated, and then the restored changes are confirmed. */
    private void restoreAndConfirm() {
        List<ChangeId> restoredIds = listUndecidedIds();
        applyToFirstQueue(new Control.RequireConfirmation(ACTOR));
        submitChanges(0, Math.min(restoredIds.size(), shape.budget()), 1);
        cluster.completePlanning(System.nanoTime() + operationTimeoutNs);
        for (List<ChangeId> ids : ChangeBatches.divideChanges(getQueue(0), restoredIds)) {
            applyToFirstQueue(new Control.ConfirmChanges(ids, ACTOR));
        }
    }

    private void pauseAndResume() {
        applyToFirstQueue(new Control.PauseLanding("benchmark", ACTOR));
        finishBuilds();
        applyToFirstQueue(new Control.ResumeLanding(ACTOR));
    }

    private void lowerBudget() {
        cluster.applyEntry(List.of(new Control.SetBudget(shape.budget() / 10, ACTOR)));
        cluster.applyEntry(List.of(new Control.SetBudget(shape.budget(), ACTOR)));
    }

    private List<ChangeId> listUndecidedIds() {
        return getQueue(0).getPendingAndHeldChanges().stream()
                .sorted(PendingChange.ACCEPTANCE_ORDER)
                .map(PendingChange::getId)
                .toList();
    }

    private void applyToFirstQueue(Command command) {
        applyToFirstQueue(List.of(command), Function.identity());
    }

    private <T> void applyToFirstQueue(List<T> items, Function<T, Command> commandFactory) {
        cluster.applyEntry(items.stream()
                .map(item -> Command.InQueue.addressCommand(createQueueName(0), commandFactory.apply(item)))
                .toList());
    }

    private QueueView getQueue(int index) {
        return Objects.requireNonNull(cluster.getView().findQueue(createQueueName(index)));
    }

    private boolean hasTime() {
        return System.nanoTime() < deadlineNs;
    }

    private static QueueName createQueueName(int index) {
        return new QueueName("queue" + index);
    }
}
