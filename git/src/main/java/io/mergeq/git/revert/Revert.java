package io.mergeq.git.revert;

import io.mergeq.core.model.ChangeId;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What undoes one landed change. Its commit is a child of {@code landedCommit}, so it stays exact however the mainline advances.
 *
 * @param tree the tree of {@code landedCommit} without the change
 * @param revertedCommits the commits of the mainline that hold the change, newest first
 */
public record Revert(ChangeId change, String title, String landedCommit, String tree, List<String> revertedCommits) {
    private static final int MAX_TITLE_LENGTH = 200;

    public Revert {
        revertedCommits = List.copyOf(revertedCommits);
    }

    /** It fits the limits of code hosts on a pull request's title. */
    public String formatSubject() {
        return "Revert \""
                + (title.codePointCount(0, title.length()) <= MAX_TITLE_LENGTH
                        ? title
                        : title.substring(0, title.offsetByCodePoints(0, MAX_TITLE_LENGTH)) + "...")
                + "\"";
    }

    /** Returns the lines of {@code git revert}, by which a later branch that has the reverted commits is recognized. */
    public String formatRevertedCommits() {
        return revertedCommits.stream()
                .map(commit -> "This reverts commit " + commit + ".\n")
                .collect(Collectors.joining());
    }

    String formatMessage(@Nullable String reason) {
        return formatSubject() + "\n\n" + formatRevertedCommits() + "It landed as change " + change + ".\n"
                + (reason == null ? "" : "\nReason for the revert: " + reason + "\n");
    }
}
