package io.mergeq.cli.client;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mergeq budget}. */
@Command(
        name = "budget",
        description = "Set the maximum number of builds at once. A lower budget takes effect as builds finish.")
public final class BudgetCommand extends AbstractControlCommand {
    @Parameters(paramLabel = "N", description = "The new budget. With 0, no build starts.")
    private int budget;

    @Override
    QueueSummary applyControl(QueueClient client) {
        return client.getControls().setBudget(budget);
    }
}
