package io.mergeq.cli.client;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import java.io.PrintWriter;
import java.time.Clock;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that applies one control and prints the queue's summary. */
abstract class AbstractControlCommand implements Callable<Integer> {
    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    abstract QueueSummary applyControl(QueueClient client) throws InterruptedException;

    QueueClient createClient() {
        return clientOptions.createClient();
    }

    OutputOptions getOutput() {
        return output;
    }

    PrintWriter getErrorWriter() {
        return output.getErrorWriter();
    }

    /** Returns whether the control has had its effect on {@code queue}. */
    boolean isComplete(QueueSummary queue) {
        return true;
    }

    @Override
    public Integer call() throws InterruptedException {
        QueueSummary queue = applyControl(createClient());
        new QueuePrinter(output, Clock.systemUTC()).printQueue(queue);
        return isComplete(queue) ? ExitStatus.SUCCESS : ExitStatus.NEGATIVE_RESULT;
    }
}
