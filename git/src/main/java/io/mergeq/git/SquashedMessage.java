package io.mergeq.git;

import io.mergeq.core.queue.ChangeId;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The author and message of a change's squashed commit.
 *
 * @param author the author of the change's oldest commit, in git's raw form
 * @param text the messages of the change's commits, oldest first, and then the trailers
 */
public record SquashedMessage(String author, String text) {
    /** Starts the last line of every landed commit. The change id follows. */
    public static final String CHANGE_ID_PREFIX = "Mergeq-Change-Id: ";

    private static final Pattern TRAILER_LINE = Pattern.compile("[\\w-]+: .*");

    private record SourceCommit(String identity, String date, String message) {}

    /** Returns the id in the last line of {@code message}, or null if it is not the message of a landed change. */
    public static @Nullable ChangeId findChangeId(String message) {
        String lastLine = message.lines().reduce("", (first, second) -> second);
        return lastLine.startsWith(CHANGE_ID_PREFIX)
                ? new ChangeId(lastLine.substring(CHANGE_ID_PREFIX.length()))
                : null;
    }

    static SquashedMessage readMessage(Git git, ChangeId id, GitChange change) throws GitException {
        List<String> range = new ArrayList<>(List.of("--no-merges", change.commit(), "--not"));
        range.addAll(change.baseCommits());
        range.addAll(change.landedCommits());
        List<SourceCommit> commits = readCommits(git, range);
        if (commits.isEmpty()) {
            commits = readCommits(git, List.of("-1", change.commit()));
        }
        String body = commits.stream()
                .map(SourceCommit::message)
                .filter(message -> !message.isEmpty())
                .collect(Collectors.joining("\n\n"));
        StringBuilder text = new StringBuilder(body.isEmpty() ? change.branch() : body);
        text.append(endsWithTrailers(body) ? "\n" : "\n\n");
        commits.stream()
                .map(SourceCommit::identity)
                .distinct()
                .skip(1)
                .forEachOrdered(identity ->
                        text.append("Co-authored-by: ").append(identity).append('\n'));
        text.append(CHANGE_ID_PREFIX).append(id).append('\n');
        return new SquashedMessage(
                commits.get(0).identity() + " " + commits.get(0).date(), text.toString());
    }

    private static List<SourceCommit> readCommits(Git git, List<String> range) throws GitException {
        List<String> arguments =
                new ArrayList<>(List.of("log", "-z", "--reverse", "--date=raw", "--format=%an <%ae>%x00%ad%x00%B"));
        arguments.addAll(range);
        List<String> fields = git.runUnchecked("", arguments).requireSuccess().splitFields();
        List<SourceCommit> commits = new ArrayList<>();
        for (int index = 0; index < fields.size(); index += 3) {
            String date = fields.get(index + 1);
            commits.add(new SourceCommit(
                    fields.get(index),
                    date.isEmpty() ? "0 +0000" : date,
                    fields.get(index + 2).stripTrailing()));
        }
        return commits;
    }

    /** Git reads trailers from the last paragraph only, so new ones must join those that are there. */
    private static boolean endsWithTrailers(String body) {
        int separatorIndex = body.lastIndexOf("\n\n");
        return separatorIndex >= 0
                && body.substring(separatorIndex + 2).lines().allMatch(TRAILER_LINE.asMatchPredicate());
    }
}
