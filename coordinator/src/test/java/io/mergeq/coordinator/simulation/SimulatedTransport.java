package io.mergeq.coordinator.simulation;

import io.mergeq.coordinator.lease.WorkerGateway;
import io.mergeq.coordinator.lease.WorkerStream;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.worker.CoordinatorTransport;
import java.util.function.Consumer;

/** One worker process's streams. Messages that are in flight still arrive after a stream is closed. */
record SimulatedTransport(SimulatedCluster cluster, SimulatedProcess worker) implements CoordinatorTransport {
    @Override
    public int getCoordinatorCount() {
        return cluster.coordinators.size();
    }

    @Override
    public Connection openConnection(int coordinatorIndex, Consumer<CoordinatorMessage> onMessage, Runnable onClosed) {
        CoordinatorHost host = cluster.getCoordinators().get(coordinatorIndex);
        SimulatedProcess server = host.getProcess();
        WorkerGateway gateway = host.controller.getWorkerGateway();
        Network network = cluster.network;
        // The handshake needs both directions.
        boolean established = network.areConnected(worker, server);
        if (!established && cluster.environment.drawBoolean(0.5)) {
            worker.execute(onClosed);
        }
        WorkerStream stream = message -> {
            reachStep(message, DispatchStep.FUNDING_APPLIED);
            network.sendMessage(server, worker, () -> onMessage.accept(message));
            reachStep(message, DispatchStep.START_SENT);
        };
        return new Connection() {
            @Override
            public void sendMessage(WorkerMessage message) {
                if (established) {
                    network.sendMessage(worker, server, () -> gateway.receiveMessage(stream, message));
                }
            }

            @Override
            public void close() {
                network.sendMessage(worker, server, () -> gateway.removeStream(stream));
            }
        };
    }

    private void reachStep(CoordinatorMessage message, DispatchStep step) {
        if (message instanceof CoordinatorMessage.StartBuild) {
            cluster.environment.reachStep(step);
        }
    }
}
