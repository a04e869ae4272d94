package io.mergeq.cli.client;

import static io.mergeq.cli.TerminalText.formatDuration;
import static io.mergeq.cli.TerminalText.formatList;

import io.mergeq.api.TestStatistics;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueOption;
import io.mergeq.cli.Table;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq tests}. */
@Command(name = "tests", description = "Rank flaky tests by the slot time and the delay that they cost.")
public final class TestsCommand implements Callable<Integer> {
    private static final int MAX_TARGET_COUNT = 2;

    @Mixin
    private QueueOption queueOption = new QueueOption();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        TestStatistics statistics =
                clientOptions.createClient().forQueue(queueOption.getName()).getTestStatistics();
        output.printResponse(statistics, writer -> printTables(statistics, writer));
        return ExitStatus.SUCCESS;
    }

    private static void printTables(TestStatistics statistics, PrintWriter writer) {
        String period = "the builds of the latest " + statistics.outcomeCount() + " final changes";
        if (statistics.tests().isEmpty()) {
            writer.println("No flaky test was reported in " + period + ".");
        } else {
            writer.println("The flaky tests in " + period + ":");
            Table table = new Table("TEST", "TARGET", "RUNS", "FLAKES", "SLOT TIME", "DELAY", "LAST FAILED IN");
            statistics
                    .tests()
                    .forEach(test -> table.addRow(
                            test.name(),
                            test.targets().isEmpty() ? null : formatList(test.targets(), MAX_TARGET_COUNT),
                            test.runCount(),
                            test.flakeCount(),
                            formatDuration(test.slotMs()),
                            formatDuration(test.delayMs()),
                            test.lastFailedChange()));
            table.printRows(writer);
        }
        if (!statistics.quarantines().isEmpty()) {
            writer.println();
            QuarantineCommand.printQuarantines(statistics, writer);
        }
    }
}
