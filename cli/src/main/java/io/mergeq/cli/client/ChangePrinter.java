package io.mergeq.cli.client;

import static io.mergeq.api.ApiJson.formatEnum;
import static io.mergeq.cli.TerminalText.formatDuration;
import static io.mergeq.cli.TerminalText.formatList;

import io.mergeq.api.BranchDetail;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.ChangeExplanation.BuildNote;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangePriority;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.JobDetail;
import io.mergeq.api.QueueNames;
import io.mergeq.api.ReusedPass;
import io.mergeq.api.VerdictDetail;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import io.mergeq.cli.TerminalText;
import java.io.PrintWriter;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Prints changes and their builds. */
final class ChangePrinter {
    private static final int MAX_FIELD_VALUES = 10;
    private static final int MAX_CELL_VALUES = 3;

    private final OutputOptions output;
    private final long nowMs;

    ChangePrinter(OutputOptions output, Clock clock) {
        this.output = output;
        this.nowMs = clock.millis();
    }

    void printVerdict(ChangeDetail change) {
        output.printResponse(
                change, writer -> writer.println(TerminalText.sanitizeText(change.id() + " " + formatState(change))));
    }

    Table createChangeTable(ChangeExplanation explanation) {
        ChangeDetail change = explanation.change();
        Table fields = new Table("Change", change.id()).addRow("State", formatState(change));
        if (!change.state().isFinal()) {
            fields.addRow("Progress", explanation.summary());
        }
        if (explanation.nextStep() != null) {
            fields.addRow("Next", explanation.nextStep().text());
        }
        if (explanation.notice() != null) {
            fields.addRow("Notice", explanation.notice());
        }
        if (isInOtherQueue(change.queue())) {
            fields.addRow("Queue", change.queue());
        }
        if (!change.title().isEmpty()) {
            fields.addRow("Title", change.title());
        }
        fields.addRow("Author", change.author()).addRow("Submitter", change.submitter());
        if (change.qualifiedAtMs() != null) {
            fields.addRow("Qualified", Instant.ofEpochSecond(change.qualifiedAtMs() / 1000));
        }
        fields.addRow("Accepted", Instant.ofEpochSecond(change.acceptedAtMs() / 1000))
                .addRow("Targets", formatList(change.targets(), MAX_FIELD_VALUES));
        BranchDetail branch = change.branch();
        if (branch != null) {
            if (branch.allTargetsReason() != null) {
                fields.addRow("", "all targets, because " + branch.allTargetsReason());
            }
            fields.addRow("Branch", branch.ref() + " at " + branch.commit());
            if (branch.pullRequestUrl() != null) {
                fields.addRow("Pull request", branch.pullRequestUrl());
            }
        }
        if (change.parent() != null) {
            fields.addRow("Parent", change.parent());
        }
        if (!change.state().isFinal()) {
            fields.addRow(
                    "Dependencies", formatList(change.dependencies(), change.dependencyCount(), MAX_FIELD_VALUES));
        }
        return fields;
    }

    void printBuilds(ChangeExplanation explanation, PrintWriter writer) {
        ChangeDetail change = explanation.change();
        if (!change.builds().isEmpty()) {
            writer.println();
            createBuildTable(change).printRows(writer);
        }
        for (BuildDetail build : change.builds()) {
            if (build.members() != null) {
                writer.println(TerminalText.sanitizeText("The members of " + build.id() + " are "
                        + formatList(build.members(), MAX_FIELD_VALUES) + "."));
            }
            for (ReusedPass pass : Objects.<List<ReusedPass>>requireNonNullElse(build.reusedPasses(), List.of())) {
                writer.println(TerminalText.sanitizeText((pass.job() == null ? "Build " : "Job " + pass.job() + " of ")
                        + build.id() + " skips " + formatList(pass.targets(), MAX_FIELD_VALUES) + ", which passed in "
                        + pass.build() + " with the same changes."));
            }
            if (build.hintedChanges() != null) {
                writer.println(TerminalText.sanitizeText("The errors of " + build.id() + " point to "
                        + formatList(build.hintedChanges(), MAX_FIELD_VALUES) + "."));
            }
        }
        for (BuildNote note : Objects.<List<BuildNote>>requireNonNullElse(explanation.buildNotes(), List.of())) {
            writer.println(TerminalText.sanitizeText(formatList(note.builds(), MAX_FIELD_VALUES) + ": " + note.text()));
        }
        FailedTestPrinter.printTests(change.builds(), writer);
    }

    void printChanges(ChangePage page) {
        output.printResponse(page, writer -> {
            if (page.changes().isEmpty()) {
                writer.println("No changes.");
                return;
            }
            Table table =
                    new Table("ID", "QUEUE", "STATE", "TIME IN QUEUE", "DEPENDENCIES", "BUILDS", "AUTHOR", "TITLE");
            if (page.changes().stream().noneMatch(change -> isInOtherQueue(change.queue()))) {
                table.hideColumn("QUEUE");
            }
            for (ChangeSummary change : page.changes()) {
                boolean isFinal = change.state().isFinal();
                table.addRow(
                        change.id(),
                        change.queue(),
                        (change.held() == null && change.holdReason() == null ? formatEnum(change.state()) : "held")
                                + formatPriority(change.urgent(), change.priority()),
                        formatInterval(change.computeStartMs(), change.resolvedAtMs()),
                        isFinal ? null : change.dependencyCount(),
                        isFinal ? null : change.runningBuildCount(),
                        change.author(),
                        change.title());
            }
            table.printRows(writer);
            if (page.nextCursor() != null) {
                writer.println("More changes may follow: continue 'mergeq list' with --cursor " + page.nextCursor());
            }
        });
    }

    private Table createBuildTable(ChangeDetail change) {
        Table table = new Table("BUILD", "KIND", "STATE", "TIME", "WORKER", "ASSUMES LANDED", "ASSUMES NOT LANDED");
        for (BuildDetail build : change.builds()) {
            String state = formatEnum(build.result() == null ? build.state() : build.result());
            table.addRow(
                    build.id(),
                    formatEnum(build.kind()),
                    build.failedTargets().isEmpty() ? state : state + " on " + formatList(build.failedTargets(), 1),
                    formatInterval(
                            build.fundedAtMs(),
                            build.finishedAtMs() == null ? change.resolvedAtMs() : build.finishedAtMs()),
                    Objects.requireNonNullElse(build.jobUrl(), build.worker()),
                    formatList(build.assumesLanded(), build.assumesLandedCount(), MAX_CELL_VALUES),
                    formatList(build.assumesNotLanded(), build.assumesNotLandedCount(), MAX_CELL_VALUES));
            for (JobDetail job : Objects.<List<JobDetail>>requireNonNullElse(build.jobs(), List.of())) {
                table.addRow(
                        job.run(),
                        "  job " + job.name(),
                        formatEnum(job.state()),
                        null,
                        job.jobUrl() != null ? job.jobUrl() : job.worker(),
                        null,
                        null);
            }
        }
        return table;
    }

    private String formatState(ChangeDetail change) {
        String duration = formatInterval(change.computeStartMs(), change.resolvedAtMs());
        VerdictDetail verdict = change.verdict();
        if (verdict == null) {
            return formatEnum(change.state()) + " for " + duration + formatPriority(change.urgent(), change.priority())
                    + (change.holdReason() == null ? "" : ", held");
        }
        return formatEnum(change.state()) + " after " + duration + ": " + verdict.describeOutcome();
    }

    private static boolean isInOtherQueue(@Nullable String queue) {
        return queue != null && !queue.equals(QueueNames.DEFAULT);
    }

    private static String formatPriority(boolean isUrgent, @Nullable ChangePriority priority) {
        if (isUrgent) {
            return ", urgent";
        }
        return priority == ChangePriority.LOW ? ", low priority" : "";
    }

    private String formatInterval(long startMs, @Nullable Long endMs) {
        return formatDuration((endMs == null ? nowMs : endMs) - startMs);
    }
}
