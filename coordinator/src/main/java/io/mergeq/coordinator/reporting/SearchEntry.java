package io.mergeq.coordinator.reporting;

import io.mergeq.api.BranchDetail;
import io.mergeq.api.ChangeFlag;
import io.mergeq.api.ChangeState;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.PendingChange;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What a search reads of one change.
 *
 * @param texts the id, title, author, submitter and branch
 * @param hasMoreTargets whether the change is final, and only the history holds all of its targets
 */
record SearchEntry(
        ChangeId id,
        long sequence,
        ChangeState state,
        Set<ChangeFlag> flags,
        List<String> texts,
        List<String> targets,
        boolean hasMoreTargets) {
    static SearchEntry of(FinalChange change) {
        return of(
                change.toSubmission(),
                change.outcome().sequence(),
                StatusMapper.convertEnum(change.outcome().verdict().state(), ChangeState.class),
                Set.of());
    }

    static SearchEntry of(Submission submission, PendingChange change) {
        Set<ChangeFlag> flags = EnumSet.noneOf(ChangeFlag.class);
        if (change.isUrgent() || change.isPrioritized()) {
            flags.add(ChangeFlag.URGENT);
        }
        if (ChangeMapper.isHeld(change)) {
            flags.add(ChangeFlag.HELD);
        }
        return of(submission, change.getSequence(), ChangeState.PENDING, flags);
    }

    private static SearchEntry of(Submission submission, long sequence, ChangeState state, Set<ChangeFlag> flags) {
        ChangeSpec spec = submission.spec();
        BranchDetail branch = ChangeMapper.findBranch(submission);
        boolean hasMoreTargets = state.isFinal() && spec.targets().size() > OutcomeDigest.MAX_TARGETS;
        return new SearchEntry(
                spec.id(),
                sequence,
                state,
                flags,
                List.of(
                        spec.id().value(),
                        spec.title(),
                        spec.author(),
                        submission.submitter(),
                        branch == null ? "" : branch.ref()),
                hasMoreTargets ? List.copyOf(spec.targets().subList(0, OutcomeDigest.MAX_TARGETS)) : spec.targets(),
                hasMoreTargets);
    }
}
