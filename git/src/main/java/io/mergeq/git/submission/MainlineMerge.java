package io.mergeq.git.submission;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.targets.DiffAnalysis;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.targets.TargetImpact;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A move of the remote's mainline from {@code baseCommit} to its first-parent descendant {@code commit}, which shadow mode builds as a change.
 *
 * @param pullRequest null for a direct push
 */
public record MainlineMerge(
        String baseCommit,
        String commit,
        String author,
        String subject,
        @Nullable PullRequestOrigin pullRequest) {
    private static final String ID_PREFIX = "merge-";
    private static final int ID_COMMIT_LENGTH = 12;

    /** No user name has a space. */
    private static final String SUBMITTER = "shadow mode";

    /** Returns the id of an attempt, counted from 1, to build the merge that ended with {@code commit}. */
    public static ChangeId createId(String commit, int attempt) {
        return new ChangeId(ID_PREFIX + commit.substring(0, ID_COMMIT_LENGTH) + "-" + attempt);
    }

    /** Returns the merge from which {@code submission} was made, if it was made from one. */
    public static Optional<MainlineMerge> fromSubmission(Submission submission) {
        return Optional.of(submission)
                .filter(candidate -> candidate.submitter().equals(SUBMITTER))
                .map(AcceptedBranch::fromSubmission)
                .map(branch -> new MainlineMerge(
                        branch.change().baseCommits().get(0),
                        branch.change().commit(),
                        branch.spec().author(),
                        branch.change().subject(),
                        branch.analysis().pullRequest()));
    }

    /** Returns whether {@code submission} has the diff of this merge. */
    public boolean matchesSubmission(Submission submission) {
        return fromSubmission(submission)
                .filter(other -> other.baseCommit.equals(baseCommit) && other.commit.equals(commit))
                .isPresent();
    }

    /** Returns the change {@code id} with the diff of this merge, to be accepted after {@code earlierChanges}. */
    public Submission createSubmission(
            ChangeId id, TargetAnalyzer analyzer, List<Submission> earlierChanges, int maxTargetCount)
            throws GitException {
        DiffAnalysis diff = analyzer.analyzeDiff(baseCommit, commit);
        TargetImpact impact = diff.computeImpact(
                AcceptedBranch.indexImpacts(AcceptedBranch.fromSubmissions(earlierChanges)), maxTargetCount);
        ChangeSpec spec = new ChangeSpec(
                id,
                AnalyzedBranch.truncateAuthor(author),
                AnalyzedBranch.truncateTitle(pullRequest == null ? subject : pullRequest.formatSubject()),
                impact.targets().isEmpty() ? List.of(ChangeSpec.ALL_TARGETS) : impact.targets(),
                diff.getChangedLineCount(),
                /* parent= */ null);
        GitChange change = new GitChange(
                        pullRequest == null ? commit : pullRequest.getHeadRef(), commit, List.of(baseCommit))
                .withSubmission(diff.computePathDigest(), SUBMITTER, spec.title());
        // The mainline keeps the commit reachable, so it needs no pin.
        AcceptedBranch.Analysis analysis = new AcceptedBranch.Analysis(
                List.of(commit), /* pin= */ null, impact.reason(), impact.edit(), pullRequest);
        return new Submission(
                spec, new AcceptedBranch(spec, change, analysis).toPayload(), SUBMITTER, baseCommit + ".." + commit);
    }
}
