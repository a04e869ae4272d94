package io.mergeq.git;

import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.MergeFailure;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of applying a list of changes.
 *
 * @param tip the last of {@code commits}, or the mainline commit if there is none
 * @param commits one squashed commit for each change before {@code failure}, each the parent of the next
 * @param failure the first change that did not apply
 */
public record ApplyResult(
        String tip, List<String> commits, @Nullable Failure failure) {
    /**
     * Why a change did not apply.
     *
     * @param reason {@link FailureReason#MERGE_CONFLICT} or {@link FailureReason#EMPTY_DIFF}
     */
    public record Failure(ChangeId change, FailureReason reason, String message) {
        public BuildReport toBuildReport() {
            return new BuildReport(
                    BuildResult.FAILED,
                    List.of(),
                    "change " + change + ": " + message,
                    new MergeFailure(change, reason));
        }
    }

    public ApplyResult {
        commits = List.copyOf(commits);
    }
}
