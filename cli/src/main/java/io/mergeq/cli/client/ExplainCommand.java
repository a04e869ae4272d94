package io.mergeq.cli.client;

import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.JobDetail;
import io.mergeq.api.VerdictDetail;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import io.mergeq.cli.TerminalText;
import java.io.PrintWriter;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq explain}. */
@Command(name = "explain", description = "Show when a change will land and what it waits for, or why it failed.")
public final class ExplainCommand implements Callable<Integer> {
    private static final int MAX_SHARED_TARGETS = 2;

    @Parameters(paramLabel = "ID", description = "The change to explain.")
    private String id = "";

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        ChangeExplanation explanation = clientOptions.createClient().explainChange(id, Duration.ZERO);
        ChangePrinter printer = new ChangePrinter(output, Clock.systemUTC());
        output.printResponse(explanation, writer -> {
            Table fields = printer.createChangeTable(explanation);
            addRows(fields, explanation);
            fields.printRows(writer);
            printBlockingChain(explanation, writer);
            printHistory(explanation, writer);
            printer.printBuilds(explanation, writer);
        });
        return ExitStatus.SUCCESS;
    }

    private static void addRows(Table fields, ChangeExplanation explanation) {
        VerdictDetail verdict = explanation.change().verdict();
        if (verdict == null) {
            Double probability = explanation.landProbability();
            addOptionalRow(fields, "Estimate", ExplanationText.formatEstimate(explanation));
            addOptionalRow(
                    fields,
                    "Chance to land",
                    probability == null ? null : ExplanationText.formatProbability(probability));
            addOptionalRow(fields, "Warning", explanation.warning());
        } else if (verdict.reason() != null) {
            addOptionalRow(fields, "Failed build", verdict.build());
            addOptionalRow(fields, "Failed target", verdict.target());
            addOptionalRow(fields, "Probably conflicts with", verdict.conflictsWith());
            if (verdict.conflictCandidates() != null) {
                fields.addRow("If it is a conflict, with", String.join(", ", verdict.conflictCandidates()));
            }
            if (verdict.build() != null && explanation.change().branch() != null) {
                fields.addRow(
                        "Log",
                        explanation.change().builds().stream()
                                .filter(build -> build.id().equals(verdict.build()))
                                .flatMap(
                                        build -> Stream.ofNullable(build.jobs()).flatMap(List::stream))
                                .filter(job -> job.state() == JobDetail.State.FAILED && StatusMapper.runsOnTeamCi(job))
                                .findFirst()
                                .map(job -> Objects.requireNonNullElse(
                                        job.jobUrl(), "on the team's CI, which gave no link"))
                                .orElse("mergeq logs --build " + verdict.build()));
            }
        }
    }

    private static void addOptionalRow(Table fields, String name, @Nullable String value) {
        if (value != null) {
            fields.addRow(name, value);
        }
    }

    private static void printHistory(ChangeExplanation explanation, PrintWriter writer) {
        List<ChangeExplanation.HistoryEntry> history = explanation.history();
        if (history == null || history.isEmpty()) {
            return;
        }
        Table table = new Table("TIME", "EVENT");
        history.forEach(entry -> table.addRow(Instant.ofEpochSecond(entry.timeMs() / 1000), entry.text()));
        writer.println();
        table.printRows(writer);
    }

    private static void printBlockingChain(ChangeExplanation explanation, PrintWriter writer) {
        if (explanation.blockingChain().isEmpty()) {
            return;
        }
        Table table = new Table("BLOCKED BY", "THROUGH", "BUILD", "CHANCE", "VERDICT IN", "AUTHOR", "TITLE");
        for (ChangeExplanation.Blocker blocker : explanation.blockingChain()) {
            ChangeExplanation.Node change = blocker.change();
            String unfinishedState = change.building() ? "running" : "waiting";
            table.addRow(
                    change.id(),
                    TerminalText.formatList(blocker.sharedTargets(), MAX_SHARED_TARGETS),
                    change.passed() ? "passed" : unfinishedState,
                    ExplanationText.formatProbability(change.landProbability()),
                    change.resolveAtMs() == null
                            ? null
                            : TerminalText.formatDuration(change.resolveAtMs() - explanation.timeMs()),
                    change.author(),
                    change.title());
        }
        writer.println();
        table.printRows(writer);
    }
}
