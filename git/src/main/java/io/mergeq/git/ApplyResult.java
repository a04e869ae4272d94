package io.mergeq.git;

import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.MergeFailure;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The result of applying a list of changes.
 *
 * @param tip the last of {@code commits}, or the mainline commit if there is none
 * @param commits one squashed commit for each change before {@code failure}, each the parent of the next
 * @param emptyChanges the changes whose commits modify no file
 * @param restoringChanges the changes whose commits also hold reverted content of their base commits
 * @param failure the first change that did not apply
 */
public record ApplyResult(
        String tip,
        List<String> commits,
        Set<ChangeId> emptyChanges,
        Set<ChangeId> restoringChanges,
        @Nullable Failure failure) {
    /** A merge conflict of {@code change}. */
    public record Failure(ChangeId change, String message) {
        public BuildReport toBuildReport() {
            return new BuildReport(
                    BuildResult.FAILED,
                    List.of(),
                    "change " + change + ": " + message,
                    new MergeFailure(change, FailureReason.MERGE_CONFLICT));
        }
    }

    public static final String EMPTY_DIFF_MESSAGE = "empty diff: applying the change modifies no file";

    /** The message of a passed build whose head is in {@link #restoringChanges}. Workers of release 0.2 restore nothing. */
    public static final String RESTORATION_MESSAGE = "the tree includes reverted commits of the branch";

    public ApplyResult {
        restoringChanges = Set.copyOf(restoringChanges);
        emptyChanges = Set.copyOf(emptyChanges);
        commits = List.copyOf(commits);
    }

    /** Returns {@code report}, of the build of {@code request}, with {@link #RESTORATION_MESSAGE} if that applies. */
    public BuildReport addRestorationMessage(BuildRequest request, BuildReport report) {
        return report.result() == BuildResult.PASSED
                        && !commits.isEmpty()
                        && restoringChanges.contains(request.head().id())
                ? new BuildReport(BuildResult.PASSED, List.of(), RESTORATION_MESSAGE)
                : report;
    }
}
