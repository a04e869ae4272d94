package io.mergeq.git;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.MergeFailure;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The result of applying a list of changes.
 *
 * @param tip the last of {@code commits}, or the mainline commit if there is none
 * @param commits one squashed commit for each change before {@code failure}, each the parent of the next
 * @param emptyChanges the changes whose commits modify no file, and merge no commit
 * @param failure the first change that did not apply
 */
public record ApplyResult(
        String tip,
        List<String> commits,
        Set<ChangeId> emptyChanges,
        @Nullable Failure failure) {
    /**
     * A merge conflict of {@code change}, or another reason for which it has no commit.
     *
     * @param isCommitMissing whether the repository no longer has the submitted commit
     */
    public record Failure(ChangeId change, String message, boolean isCommitMissing) {
        public Failure(ChangeId change, String message) {
            this(change, message, false);
        }

        public BuildReport toBuildReport() {
            return new BuildReport(
                    BuildResult.FAILED,
                    List.of(),
                    "change " + change + ": " + message,
                    new MergeFailure(change, FailureReason.MERGE_CONFLICT));
        }
    }

    public static final String EMPTY_DIFF_MESSAGE = "empty diff: applying the change modifies no file";

    public ApplyResult {
        emptyChanges = Set.copyOf(emptyChanges);
        commits = List.copyOf(commits);
    }

    /** Returns the result that ends before the commit at {@code index}. {@code base} is the parent of the first commit. */
    public ApplyResult truncateCommits(String base, int index, Failure newFailure) {
        return new ApplyResult(
                index == 0 ? base : commits.get(index - 1), commits.subList(0, index), emptyChanges, newFailure);
    }
}
