package io.mergeq.protocol.storage;

import io.mergeq.core.queue.BranchSubmission;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Verdict;
import java.util.List;

/** Converts a {@link BranchSubmission} to and from its stored form. */
final class BranchSubmissionCodec {
    private BranchSubmissionCodec() {}

    static LogProto.Command.SubmitBranch encodeSubmission(BranchSubmission branch) {
        var message = LogProto.Command.SubmitBranch.newBuilder()
                .setSubmission(ChangeCodec.encodeSubmission(branch.submission()))
                .setExpectedSequence(branch.expectedSequence())
                .setExpectedMainlineCommit(branch.expectedMainlineCommit())
                .setExpiresAtMs(branch.expiresAtMs())
                .addAllConflictKeys(branch.conflictKeys())
                .setAdministrator(branch.administrator());
        if (branch.supersedes() != null) {
            message.setSupersedes(branch.supersedes().value());
        }
        if (branch.failure() != null) {
            message.setFailure(FinalChangeCodec.encodeVerdict(branch.failure()));
        }
        return message.build();
    }

    static BranchSubmission decodeSubmission(LogProto.Command.SubmitBranch message) {
        return new BranchSubmission(
                ChangeCodec.decodeSubmission(message.getSubmission()),
                message.getExpectedSequence(),
                message.getExpectedMainlineCommit(),
                message.getExpiresAtMs(),
                message.hasSupersedes() ? new ChangeId(message.getSupersedes()) : null,
                message.getAdministrator(),
                message.hasFailure() ? (Verdict.Failed) FinalChangeCodec.decodeVerdict(message.getFailure()) : null,
                List.copyOf(message.getConflictKeysList()));
    }
}
