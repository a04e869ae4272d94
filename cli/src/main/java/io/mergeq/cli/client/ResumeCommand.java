package io.mergeq.cli.client;

import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueNames;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.QueueSelectionOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq resume}. */
@Command(name = "resume", description = "Resume landing after a pause. A freeze window stays in effect.")
public final class ResumeCommand extends AbstractControlCommand {
    @Mixin
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Override
    QueueSummary applyControl(QueueClient client) {
        QueueSummary summary = client.forQueue(queues.getName()).getControls().resumeLanding();
        if (queues.getName().equals(QueueNames.ALL)) {
            client.getQueues().listQueues().queues().stream()
                    .filter(queue -> queue.conditions().contains(QueueDetail.Condition.PAUSED))
                    .forEach(queue ->
                            printRemainingPause(client.forQueue(queue.name()).getQueueSummary()));
        } else {
            printRemainingPause(summary);
        }
        return summary;
    }

    private void printRemainingPause(QueueSummary queue) {
        QueueSummary.Pause pause = queue.landingPause();
        if (pause != null && pause.freezeWindow() != null) {
            getErrorWriter()
                    .printf(
                            "Queue %1$s stays frozen%2$s, unless you run 'mergeq freeze lift --queue %1$s'.%n",
                            queue.queue(), pause.describeEnd());
        } else if (pause != null && pause.untilMs() != null) {
            getErrorWriter()
                    .printf(
                            "Queue %1$s stays paused%2$s, unless you run 'mergeq resume --queue %1$s'.%n",
                            queue.queue(), pause.describeEnd());
        } else if (pause != null) {
            getErrorWriter()
                    .printf("Queue %1$s stays paused until you run 'mergeq resume --queue %1$s'.%n", queue.queue());
        }
    }
}
