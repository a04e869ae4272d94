package io.mergeq.worker;

import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import java.util.function.Consumer;

/** Opens message streams to the coordinators. Calls and callbacks are on the worker's event loop. */
public interface CoordinatorTransport {
    /** One stream. Messages may be lost. */
    interface Connection {
        void sendMessage(WorkerMessage message);

        void close();
    }

    int getCoordinatorCount();

    /** Opens a stream without blocking. No callback runs before this method returns. */
    Connection openConnection(int coordinatorIndex, Consumer<CoordinatorMessage> onMessage, Runnable onClosed);
}
