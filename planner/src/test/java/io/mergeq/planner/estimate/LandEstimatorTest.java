package io.mergeq.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.estimate.DependencySnapshot.Node;
import io.mergeq.planner.estimate.DependencySnapshot.PathBuild;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LandEstimatorTest {
    private static final long NOW_MS = 400;
    private static final int SLOT_COUNT = 10;
    private static final String FAILING_ID = "failing";

    /** Builds take 1,000 ms. */
    private static final TimingModel MODEL = new TimingModel(List.of(new OutcomeSample(true, 1, 1_000L, 0)));

    private static final PathBuild RUNNING = new PathBuild(0, false, List.of());
    private static final PathBuild PASSED = new PathBuild(0, true, List.of());

    @Test
    void runningBuildNeedsOnlyItsRemainingTime() {
        assertThat(estimateLandTimeMs(MODEL, createNode("sound", List.of(), 0, RUNNING)))
                .isEqualTo(1_000);
    }

    @Test
    void passedChangeWaitsForADependencyBehindTheBacklog() {
        assertThat(estimateLandTimeMs(
                        MODEL,
                        createNode("sound", List.of(), 3 * SLOT_COUNT),
                        createNode("sound", List.of(0), 0, PASSED)))
                .isEqualTo(NOW_MS + 4_000);
    }

    @Test
    void failingDependencyCostsANewBuildUnlessARunningOneOmitsIt() {
        Node failing = createNode(FAILING_ID, List.of(), 0, RUNNING);

        assertThat(estimateLandTimeMs(MODEL, failing, createNode("sound", List.of(0), 0, RUNNING)))
                .isEqualTo(NOW_MS + 1_000);
        assertThat(estimateLandTimeMs(
                        MODEL, failing, createNode("sound", List.of(0), 0, new PathBuild(0, false, List.of(0)))))
                .isEqualTo(1_000);
    }

    @Test
    void passedChangeWaitsForTheConfirmationOfItsDependencysFailure() {
        long confirmationAtMs = 1_300;
        Node failed = new Node(createSpec(FAILING_ID), List.of(), List.of(), 0, null, confirmationAtMs, false);

        assertThat(estimateLandTimeMs(
                        MODEL, failed, createNode("sound", List.of(0), 0, new PathBuild(0, true, List.of(0)))))
                .isEqualTo(confirmationAtMs);
    }

    @Test
    void usesOnlyTheLatestDurations() {
        List<OutcomeSample> samples = new ArrayList<>(
                Collections.nCopies(3 * TimingModel.SAMPLE_COUNT, new OutcomeSample(true, 1, 1_000L, 0)));
        samples.addAll(Collections.nCopies(TimingModel.SAMPLE_COUNT, new OutcomeSample(true, 1, 5_000L, 0)));

        assertThat(estimateLandTimeMs(new TimingModel(samples), createNode("sound", List.of(), 0)))
                .isEqualTo(NOW_MS + 5_000);
    }

    @Test
    void snapshotOfADenseQueueIsBounded() {
        QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
        machine.applyCommand(0, new Command.InitializeQueue(SLOT_COUNT));
        for (int index = 0; index < 600; index++) {
            machine.applyCommand(
                    0,
                    new Command.SubmitChange(new Submission(
                            createSpec("c" + index), new Payload("test", "", List.of()), "user", "digest")));
        }
        QueueView queue = machine.getView();

        DependencySnapshot snapshot = DependencySnapshot.captureChanges(
                queue, List.of(Objects.requireNonNull(queue.findPendingChange(new ChangeId("c599")))));

        assertThat(snapshot.nodes()).hasSize(SnapshotBuilder.MAX_NODES);
        Node head = snapshot.nodes().get(SnapshotBuilder.MAX_NODES - 1);
        assertThat(head.truncated()).isTrue();
        assertThat(head.backlogCount()).isEqualTo(599);
    }

    private static ChangeSpec createSpec(String id) {
        return new ChangeSpec(new ChangeId(id), "author", "", List.of("x"), 1, null);
    }

    private static Node createNode(String id, List<Integer> dependencies, int backlogCount, PathBuild... paths) {
        return new Node(createSpec(id), dependencies, List.of(paths), backlogCount, null, null, false);
    }

    private static long estimateLandTimeMs(TimingModel model, Node... nodes) {
        double[] probabilities = Stream.of(nodes)
                .mapToDouble(node -> node.spec().id().value().equals(FAILING_ID) ? 0 : 1)
                .toArray();
        return LandEstimator.estimateLandTimes(
                        new DependencySnapshot(List.of(nodes), Map.of(), SLOT_COUNT), probabilities, model, NOW_MS)
                .get(nodes.length - 1)
                .medianAtMs();
    }
}
