package io.mergeq.cli.client;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.ControlClient;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.QueueSelectionOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq pause}. */
@Command(name = "pause", description = "Pause landing. Submissions and builds continue.")
public final class PauseCommand extends AbstractControlCommand {
    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, as 'mergeq status' shows it to every user.")
    private String reason = "no reason given";

    @Option(names = "--allow-urgent", description = "Let urgent changes and their stack ancestors land.")
    private boolean allowUrgent;

    @Mixin
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Override
    QueueSummary applyControl(QueueClient client) {
        ControlClient controls = client.forQueue(queues.getName()).getControls();
        return allowUrgent ? controls.pauseLandingExceptUrgent(reason) : controls.pauseLanding(reason);
    }
}
