package io.mergeq.worker;

import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.config.Labels;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.loop.VirtualEventLoop;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/** A worker in virtual time, for which the test acts as the coordinators. */
final class WorkerFixture implements CoordinatorTransport {
    static final long LEASE_MS = 60_000;

    final VirtualEventLoop loop = new VirtualEventLoop();
    final List<WorkerMessage> messages = new ArrayList<>();
    final List<Integer> connectedIndexes = new ArrayList<>();
    private final Worker worker;
    private Consumer<CoordinatorMessage> receiver;
    private int sessionCount;

    WorkerFixture(ActivityRecorder recorder) {
        this(recorder, Optional.empty());
    }

    WorkerFixture(ActivityRecorder recorder, Optional<JobLimits> jobLimits) {
        BuildExecutor executor = new SimulatedExecutor(loop);
        worker = new Worker(
                "worker",
                4,
                Labels.DEFAULT,
                new WorkerEnvironment(
                        loop,
                        new Random(1),
                        this,
                        jobLimits.isPresent()
                                ? new JobExecutor(loop, executor, jobLimits.get(), this::prepareLastReport, () -> {})
                                : executor,
                        recorder,
                        () -> new SessionId("s" + ++sessionCount)));
        worker.start(List.of());
    }

    private void prepareLastReport() {
        worker.shutDownAfterBuild();
    }

    @Override
    public int getCoordinatorCount() {
        return 3;
    }

    @Override
    public Connection openConnection(int coordinatorIndex, Consumer<CoordinatorMessage> onMessage, Runnable onClosed) {
        connectedIndexes.add(coordinatorIndex);
        receiver = onMessage;
        return new Connection() {
            @Override
            public void sendMessage(WorkerMessage message) {
                messages.add(message);
            }

            @Override
            public void close() {}
        };
    }

    void deliverMessage(CoordinatorMessage message) {
        receiver.accept(message);
    }

    <T> List<T> getMessages(Class<T> type) {
        return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }

    static BuildRequest createRequest(BuildId id, double durationS) {
        return createRequest(id, SimulationSpec.of(durationS, 0, List.of()));
    }

    static BuildRequest createRequest(BuildId id, SimulationSpec spec) {
        Payload payload = SimulationPayloads.toPayload(spec);
        return new BuildRequest(
                id,
                BuildKind.SPECULATIVE,
                0,
                List.of("t1"),
                List.of(new BuildRequest.TreeChange(new ChangeId("c1"), payload)),
                Set.of());
    }
}
