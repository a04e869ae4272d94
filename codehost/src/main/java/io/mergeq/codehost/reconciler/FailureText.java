package io.mergeq.codehost.reconciler;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.Verdict;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Words a failure for a pull request. Text from builds is in indented code blocks, where it is neither Markdown nor a mention. */
record FailureText(CodeHost host, PullRequestQueue queue, String commit, Verdict.Failed verdict) {
    private static final int MAX_REASON_LENGTH = 4_000;
    private static final int MAX_TEST_COUNT = 10;
    private static final int MAX_LINE_COUNT = 20;
    private static final int MAX_LINE_LENGTH = 300;
    private static final Pattern ANSI_SEQUENCE = Pattern.compile("\\e\\[[0-?]*[ -/]*[@-~]");
    private static final Pattern ERROR_WORD =
            Pattern.compile("(?i)(error|exception|\\bfail(ed|ure)?|\\bfatal|\\bpanic)\\b");
    private static final Pattern FILE_AND_LINE =
            Pattern.compile("(?U)(?<![\\w./@:+-])([\\w./+-]*[\\w+-])(?::\\[?(\\d+))?");
    private static final int MAX_PATH_DEPTH = 32;

    String formatSummary() {
        return describeConflict().map(conflict -> "it " + conflict + "; ").orElse("")
                + formatReason().lines().findFirst().orElse("");
    }

    /** Returns Markdown paragraphs with the reason, the conflicting changes, {@code failedTests} and the failing lines. */
    String formatParagraphs(List<FailedTest> failedTests) {
        return formatCode(formatReason())
                + describeConflict().map(conflict -> "It " + conflict + ".\n\n").orElse("")
                + formatTests(failedTests.stream()
                        .filter(test -> !test.name().isEmpty())
                        .toList())
                + Optional.ofNullable(verdict.build())
                        .map(queue::readBuildLog)
                        .map(this::formatFailingLines)
                        .orElse("");
    }

    /** A message can quote a build, a hook or a target command. A public repository gets only mergeq's own words, and paths. */
    private String formatReason() {
        String message = Ascii.truncate(verdict.message(), MAX_REASON_LENGTH, "...");
        String publicReason = switch (verdict.reason()) {
            case MERGE_CONFLICT, EMPTY_DIFF, PARENT_NOT_LANDED, INVALID_JOB_FILE -> message;
            case BUILD_FAILED, BUILDS_LOST -> message.split(": ", 2)[0];
            case PUSH_REJECTED -> "a hook or rule of the repository declined the push";
            default -> Ascii.toLowerCase(verdict.reason().name()).replace('_', ' ');
        };
        if (publicReason.equals(message) || host.isPrivate()) {
            return message;
        }
        List<String> locations = listLocations(message, /* needsLine= */ false);
        return publicReason + (locations.isEmpty() ? "" : ": " + String.join(", ", locations));
    }

    /** Returns the files of the built tree that {@code text} names, with their line numbers and without a checkout's directory. */
    private List<String> listLocations(String text, boolean needsLine) {
        List<MatchResult> matches = FILE_AND_LINE
                .matcher(text)
                .results()
                .filter(match -> !needsLine || match.group(2) != null)
                .toList();
        Set<String> files;
        try {
            files = queue.getRepository()
                    .selectFiles(
                            commit,
                            matches.stream()
                                    .flatMap(FailureText::streamPathSuffixes)
                                    .distinct()
                                    .toList());
        } catch (CodeHostException e) {
            // The verdict is published without them, also if its commit no longer exists.
            return List.of();
        }
        return matches.stream()
                .flatMap(match -> streamPathSuffixes(match)
                        .filter(files::contains)
                        .limit(1)
                        .map(path -> match.group(2) == null ? path : path + ":" + match.group(2)))
                .distinct()
                .toList();
    }

    private static Stream<String> streamPathSuffixes(MatchResult match) {
        List<String> names = Splitter.on('/').omitEmptyStrings().splitToList(match.group(1));
        return IntStream.range(Math.max(0, names.size() - MAX_PATH_DEPTH), names.size())
                .mapToObj(start -> String.join("/", names.subList(start, names.size())));
    }

    private Optional<String> describeConflict() {
        ChangeId other = verdict.conflictsWith();
        if (other != null) {
            return Optional.of("probably conflicts with " + formatReference(other));
        }
        return Optional.of(verdict.conflictCandidates())
                .filter(ids -> !ids.isEmpty())
                .map(ids -> "has a defect of its own, or conflicts with "
                        + String.join(" or ", Lists.transform(ids, this::formatReference)));
    }

    private String formatReference(ChangeId id) {
        return queue.findEntry(id)
                .map(entry -> "#" + entry.origin().number())
                .orElse("`" + id.value().replace('`', '\'') + "`");
    }

    /** Names and messages are a build's output like its log, so a public repository gets neither. */
    private String formatTests(List<FailedTest> tests) {
        if (tests.isEmpty()) {
            return "";
        } else if (!host.isPrivate()) {
            return "The failed tests are not named, because the repository is public.\n\n";
        }
        String text = tests.stream()
                .limit(MAX_TEST_COUNT)
                .map(test -> test.name() + (test.target().isEmpty() ? "" : " of " + test.target()) + "\n"
                        + test.message().indent(2))
                .collect(Collectors.joining());
        return (tests.size() > MAX_TEST_COUNT ? "The first " + MAX_TEST_COUNT : "The") + " failed tests:\n\n"
                + formatCode(text);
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
        String locations = String.join("\n", listLocations(String.join("\n", lines), /* needsLine= */ true));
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

    /** Returns a Markdown link that {@code url}, which has no white space, cannot end. */
    static String formatLink(String text, String url) {
        return "[" + text + "](<" + url.replace("\\", "%5C").replace("<", "%3C").replace(">", "%3E") + ">)";
    }

    static String formatCode(String text) {
        return text.indent(4) + "\n";
    }
}
