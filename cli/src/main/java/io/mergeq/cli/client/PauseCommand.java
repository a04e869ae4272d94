package io.mergeq.cli.client;

import io.mergeq.api.ControlEndpoint.PauseRequest;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.TimeText;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.QueueSelectionOptions;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description = "Resume at TIME, such as 90m, 2027-01-31T09:00Z, or with --zone 17:00 or '2027-01-31 09:00'.")
    private @Nullable String until;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "The time zone of a local TIME, such as Europe/Berlin.")
    private @Nullable String zone;

    @Mixin
    private QueueSelectionOptions queues = new QueueSelectionOptions();

    @Override
    QueueSummary applyControl(QueueClient client) {
        if (until == null && zone != null) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "--zone needs --until");
        }
        EndTimeParser parser = new EndTimeParser(Instant.now(), zone == null ? null : TimeText.parseZone(zone));
        return client.forQueue(queues.getName())
                .getControls()
                .pauseLanding(new PauseRequest(
                        reason, allowUrgent ? true : null, until == null ? null : parser.parseTimeMs(until)));
    }
}
