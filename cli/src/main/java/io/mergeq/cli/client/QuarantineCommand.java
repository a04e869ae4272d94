package io.mergeq.cli.client;

import io.mergeq.api.TestStatistics;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueOption;
import io.mergeq.cli.Table;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq quarantine}. */
@Command(name = "quarantine", description = "Let build commands ignore a test's failures, or list such tests.")
public final class QuarantineCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "TEST", description = "The name, as 'mergeq tests' prints it.")
    private @Nullable String test;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = Converters.FutureTimeMs.class,
            description = "Quarantine TEST until TIME, such as 12h, 7d or 2027-01-31 (UTC).")
    private @Nullable Long untilMs;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Shown to every reader of the queue.")
    private @Nullable String reason;

    @Option(
            names = "--target",
            paramLabel = "TARGET",
            description = "Quarantine TEST in TARGET, or in all for '*'. Repeatable. Default: where it has failed.")
    private @Nullable List<String> targets;

    @Option(names = "--end", description = "End the quarantine of TEST now.")
    private boolean ends;

    @Mixin
    private QueueOption queueOption = new QueueOption();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        checkOptions();
        QueueClient client = clientOptions.createClient().forQueue(queueOption.getName());
        if (test != null && untilMs != null) {
            client.getControls().quarantineTest(test, untilMs, reason, targets);
        } else if (test != null) {
            client.getControls().endQuarantine(test);
        }
        TestStatistics statistics = client.getTestStatistics();
        if (untilMs != null
                && statistics.tests().stream().noneMatch(flaky -> flaky.name().equals(test))) {
            output.getErrorWriter()
                    .println(
                            "warning: this test is not known to be flaky; its name must equal that in 'mergeq explain'");
        }
        output.printResponse(statistics, writer -> printQuarantines(statistics, writer));
        return ExitStatus.SUCCESS;
    }

    static void printQuarantines(TestStatistics statistics, PrintWriter writer) {
        if (statistics.quarantines().isEmpty()) {
            writer.println("No test is quarantined.");
            return;
        }
        Table table = new Table("QUARANTINED TEST", "TARGETS", "UNTIL", "USER", "CONSECUTIVE FAILURES", "REASON");
        statistics
                .quarantines()
                .forEach(entry -> table.addRow(
                        entry.test(),
                        entry.targets() == null ? "*" : String.join(", ", entry.targets()),
                        Instant.ofEpochMilli(entry.untilMs()).truncatedTo(ChronoUnit.SECONDS),
                        entry.actor(),
                        entry.consecutiveFailureCount(),
                        entry.reason()));
        table.printRows(writer);
    }

    private void checkOptions() {
        if (test == null && (untilMs != null || ends)) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "--until and --end need a TEST");
        } else if (test != null && (untilMs != null) == ends) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "TEST needs either --until TIME or --end");
        } else if ((reason != null || targets != null) && untilMs == null) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, (reason != null ? "--reason" : "--target") + " needs --until");
        } else if (untilMs != null && untilMs <= System.currentTimeMillis()) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "--until must be in the future, got " + Instant.ofEpochMilli(untilMs));
        }
    }
}
