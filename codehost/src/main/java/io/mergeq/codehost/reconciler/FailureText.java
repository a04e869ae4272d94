package io.mergeq.codehost.reconciler;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.mergeq.codehost.CodeHost;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Verdict;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Words a failure for a pull request. Text from builds is in indented code blocks, where it is neither Markdown nor a mention. */
record FailureText(CodeHost host, PullRequestQueue queue, Verdict.Failed verdict) {
    private static final int MAX_REASON_LENGTH = 4_000;
    private static final int MAX_LINE_COUNT = 20;
    private static final int MAX_LINE_LENGTH = 300;
    private static final Pattern ANSI_SEQUENCE = Pattern.compile("\\e\\[[0-?]*[ -/]*[@-~]");
    private static final Pattern ERROR_WORD =
            Pattern.compile("(?i)(error|exception|\\bfail(ed|ure)?|\\bfatal|\\bpanic)\\b");
    private static final Pattern FILE_AND_LINE = Pattern.compile("(?<![\\w./@:+-])[\\w./+-]+\\.[A-Za-z]\\w*:\\[?\\d+");

    String formatStatus() {
        return "Failed: "
                + describeConflict().map(conflict -> "it " + conflict + "; ").orElse("")
                + verdict.message().lines().findFirst().orElse("");
    }

    /** Returns Markdown paragraphs with the reason, the conflicting changes and the failing lines. */
    String formatParagraphs() {
        return formatCode(Ascii.truncate(verdict.message(), MAX_REASON_LENGTH, "..."))
                + describeConflict().map(conflict -> "It " + conflict + ".\n\n").orElse("")
                + Optional.ofNullable(verdict.build())
                        .map(queue::readBuildLog)
                        .map(this::formatFailingLines)
                        .orElse("");
    }

    private Optional<String> describeConflict() {
        ChangeId other = verdict.conflictsWith();
        if (other != null) {
            return Optional.of("conflicts with " + formatReference(other));
        }
        return Optional.of(verdict.conflictCandidates())
                .filter(ids -> !ids.isEmpty())
                .map(ids -> "may conflict with " + String.join(", ", Lists.transform(ids, this::formatReference)));
    }

    private String formatReference(ChangeId id) {
        return queue.findEntry(id)
                .map(entry -> "#" + entry.origin().number())
                .orElse("`" + id.value().replace('`', '\'') + "`");
    }

    /** Only writers may read the logs of a public repository, so its comments get only the locations of the errors. */
    private String formatFailingLines(String log) {
        List<String> lines = selectFailingLines(log);
        if (lines.isEmpty()) {
            return "";
        }
        if (host.isPrivate()) {
            return "The failing lines:\n\n" + formatCode(String.join("\n", lines));
        }
        String locations = lines.stream()
                .flatMap(line -> FILE_AND_LINE.matcher(line).results())
                .map(match -> match.group().replace("[", ""))
                .distinct()
                .collect(Collectors.joining("\n"));
        return "The log is not quoted, because the repository is public."
                + (locations.isEmpty() ? "\n\n" : " Its errors are at:\n\n" + formatCode(locations));
    }

    /** Returns the first lines that name an error, or else the last lines. It omits mergeq's own. */
    private static List<String> selectFailingLines(String log) {
        List<String> lines = ANSI_SEQUENCE
                .matcher(log)
                .replaceAll("")
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("mergeq: "))
                .map(line -> Ascii.truncate(line, MAX_LINE_LENGTH, "..."))
                .toList();
        List<String> errors = lines.stream()
                .filter(ERROR_WORD.asPredicate())
                .distinct()
                .limit(MAX_LINE_COUNT)
                .toList();
        return errors.isEmpty() ? lines.subList(Math.max(0, lines.size() - MAX_LINE_COUNT), lines.size()) : errors;
    }

    private static String formatCode(String text) {
        return text.indent(4) + "\n";
    }
}
