package io.mergeq.git;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.mergeq.core.model.ChangeId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The author and message of a change's squashed commit.
 *
 * @param author the author of the change's oldest commit, in git's raw form
 * @param text the messages of the change's commits, oldest first, and then the trailers of all of them
 */
public record SquashedMessage(String author, String text) {
    /** Starts the last line of every landed commit. The change id follows. */
    public static final String CHANGE_ID_PREFIX = "Mergeq-Change-Id: ";

    /** Matches a line that resembles one of mergeq's trailers. It is valid in Java and as a POSIX extended expression. */
    public static final String RESERVED_TRAILER_REGEX = "^Mergeq-[A-Za-z0-9-]*[ \t]*:";

    /** Limits what git prints for the commits of one branch, so that the messages of a build fit in a worker's heap. */
    public static final int MAX_LOG_BYTES = 2 << 20;

    /** Continues the name of a branch that exceeds {@link #MAX_LOG_BYTES}. */
    public static final String SIZE_ERROR = "has more than 2 MiB of commit messages; shorten them";

    /** Each id has its own line, because hooks may limit the length of a line. */
    public static final String COMMIT_PREFIX = "Mergeq-Commit: ";

    /** Starts the trailer that names the group from which a commit has landed. */
    public static final String BUILD_PREFIX = "Mergeq-Build: ";

    /** Marks each commit of a group but the last, because no build has tested its tree. */
    public static final String UNTESTED_TRAILER = "Mergeq-Bisect: skip";

    private static final Pattern COMMIT_TRAILER = Pattern.compile("(?m)^" + COMMIT_PREFIX + "([0-9a-f]{40})$");

    private static final Pattern RESERVED_TRAILER = Pattern.compile(RESERVED_TRAILER_REGEX, Pattern.CASE_INSENSITIVE);

    /** Git reads no trailers after a scissors line. */
    private static final Pattern RESERVED_LINE = Pattern.compile(
            RESERVED_TRAILER_REGEX + "|^# -{24} >8 -{24}", Pattern.CASE_INSENSITIVE | Pattern.MULTILINE);

    // These follow git-interpret-trailers(1).
    private static final Pattern TRAILER = Pattern.compile("[A-Za-z0-9-]+[ \t]*:|\\(cherry picked from commit ");
    private static final Pattern GENERATED_TRAILER = Pattern.compile("Signed-off-by: |\\(cherry picked from commit ");
    private static final int MAX_OTHER_LINES_PER_TRAILER = 3;

    private static final Pattern BLANK_LINE = Pattern.compile("\n[ \t\r]*(?=\n)");
    private static final Pattern ATTRIBUTION = Pattern.compile("(?im)^[a-z0-9-]+-by: .*");

    /** A line that starts with white space continues a trailer. */
    private static final Splitter TRAILER_SPLITTER = Splitter.onPattern("\r?\n(?![ \t])");

    private static final int COMMIT_FIELD_COUNT = 5;

    /** {@code parents} are separated by spaces. */
    record SourceCommit(String id, String parents, String identity, String date, String message) {
        boolean isMerge() {
            return parents.contains(" ");
        }
    }

    /** Returns the id in the last line of {@code message}, or null if it is not the message of a landed change. */
    public static @Nullable ChangeId findChangeId(String message) {
        String lastLine = message.lines().reduce("", (first, second) -> second);
        return lastLine.startsWith(CHANGE_ID_PREFIX)
                ? new ChangeId(lastLine.substring(CHANGE_ID_PREFIX.length()))
                : null;
    }

    /** Returns the commits that the trailers of the landed {@code message} list. */
    public static List<String> findListedCommits(String message) {
        return COMMIT_TRAILER
                .matcher(message)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    /** Returns the lines of {@code message} that resemble one of mergeq's trailers. */
    public static List<String> listReservedTrailers(String message) {
        // These are the line terminators of Pattern.
        return Splitter.onPattern("[\\n\\r\\x{85}\\x{2028}\\x{2029}]")
                .splitToStream(message)
                .filter(line -> RESERVED_TRAILER.matcher(line).lookingAt())
                .toList();
    }

    /** Describes {@code allCommits} of {@code change}, which are ordered from the oldest. {@code groupTrailers} precede the list of commits. */
    static SquashedMessage composeMessage(
            Git git, ChangeId id, GitChange change, List<SourceCommit> allCommits, List<String> groupTrailers)
            throws GitException {
        List<SourceCommit> commits =
                allCommits.stream().filter(commit -> !commit.isMerge()).toList();
        if (commits.isEmpty()) {
            commits = readCommits(git, List.of("-1", change.commit()));
        }
        List<String> messages = change.subject().endsWith("\n")
                ? List.of(change.subject())
                : Stream.concat(Stream.of(change.subject()), commits.stream().map(SourceCommit::message))
                        .toList();
        // Git reads trailers from the last paragraph only.
        Set<String> trailers = new LinkedHashSet<>();
        StringJoiner body = new StringJoiner("\n\n").setEmptyValue(change.branch());
        for (String message : messages) {
            if (!message.isBlank()) {
                body.add(RESERVED_LINE
                        .matcher(moveTrailers(message.replace("\0", "").stripTrailing(), trailers))
                        .replaceAll("> $0"));
            }
        }
        SourceCommit first = commits.get(0);
        for (SourceCommit commit : allCommits) {
            ATTRIBUTION
                    .matcher(commit.message())
                    .results()
                    .map(line -> line.group().strip())
                    .filter(line -> !RESERVED_LINE.matcher(line).lookingAt())
                    .filter(line -> trailers.stream().noneMatch(trailer -> trailer.startsWith(line)))
                    .toList()
                    .forEach(trailers::add);
            if (!commit.identity().equals(first.identity())) {
                trailers.add("Co-authored-by: " + commit.identity());
            }
        }
        if (!change.submitter().isEmpty()) {
            trailers.add("Mergeq-Submitter: " + change.submitter());
        }
        trailers.addAll(groupTrailers);
        allCommits.forEach(commit -> trailers.add(COMMIT_PREFIX + commit.id()));
        trailers.add(CHANGE_ID_PREFIX + id);
        return new SquashedMessage(
                first.identity() + " " + first.date(), body + "\n\n" + String.join("\n", trailers) + "\n");
    }

    /** Adds the trailers of {@code message} to {@code trailers}, except reserved ones, and returns the rest of it. */
    private static String moveTrailers(String message, Set<String> trailers) {
        int separatorIndex = BLANK_LINE
                .matcher(message)
                .results()
                .mapToInt(MatchResult::end)
                .max()
                .orElse(-1);
        if (separatorIndex < 0) {
            return message;
        }
        List<String> lines = TRAILER_SPLITTER.splitToList(message.substring(separatorIndex + 1));
        if (!isTrailerParagraph(lines)) {
            return message;
        }
        StringBuilder rest = new StringBuilder(message.substring(0, separatorIndex));
        for (String line : lines) {
            if (!TRAILER.matcher(line).lookingAt()
                    || RESERVED_LINE.matcher(line).find()) {
                rest.append('\n').append(line);
            } else {
                trailers.add(line);
            }
        }
        return rest.toString().stripTrailing();
    }

    private static boolean isTrailerParagraph(List<String> lines) {
        long trailerCount =
                lines.stream().filter(line -> TRAILER.matcher(line).lookingAt()).count();
        long otherCount = lines.stream().filter(line -> !line.startsWith("#")).count() - trailerCount;
        return otherCount == 0
                || (otherCount <= MAX_OTHER_LINES_PER_TRAILER * trailerCount
                        && lines.stream()
                                .anyMatch(
                                        line -> GENERATED_TRAILER.matcher(line).lookingAt()));
    }

    static List<SourceCommit> readCommits(Git git, List<String> range) throws GitException {
        List<String> arguments = new ArrayList<>(
                List.of("log", "-z", "--reverse", "--date=raw", "--format=%H%x00%P%x00%an <%ae>%x00%ad%x00%B"));
        arguments.addAll(range);
        List<String> fields = git.withOutputLimit(MAX_LOG_BYTES)
                .runUnchecked("", arguments)
                .requireSuccess()
                .splitFields();
        return Lists.partition(fields, COMMIT_FIELD_COUNT).stream()
                .map(row -> new SourceCommit(
                        row.get(0), row.get(1), row.get(2), row.get(3).isEmpty() ? "0 +0000" : row.get(3), row.get(4)))
                .toList();
    }
}
