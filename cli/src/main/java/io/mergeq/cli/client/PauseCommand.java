package io.mergeq.cli.client;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mergeq pause}. */
@Command(name = "pause", description = "Pause landing. Submissions and builds continue.")
public final class PauseCommand extends AbstractControlCommand {
    @Option(
            names = "--reason",
            required = true,
            paramLabel = "TEXT",
            description = "Why, as 'mergeq status' shows it to every user.")
    private String reason = "";

    @Option(names = "--allow-urgent", description = "Let urgent changes and their stack ancestors land.")
    private boolean allowUrgent;

    @Override
    QueueSummary applyControl(QueueClient client) {
        return allowUrgent
                ? client.getControls().pauseLandingExceptUrgent(reason)
                : client.getControls().pauseLanding(reason);
    }
}
