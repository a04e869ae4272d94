package io.mergeq.git.submission;

import com.google.common.collect.Iterables;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitChange;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.TagVersion;
import io.mergeq.git.targets.DiffAnalysis;
import io.mergeq.git.targets.GraphEdit;
import io.mergeq.git.targets.TargetImpact;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A branch that is ready to be accepted. It has either a {@code failure}, or a {@code diff}. */
record AnalyzedBranch(
        BranchRequest request,
        FetchedBranch branch,
        BranchStack stack,
        GitChange change,
        @Nullable DiffAnalysis diff,
        @Nullable String pin,
        @Nullable TagVersion tagVersion,
        List<ChangeId> separableChanges,
        Verdict.@Nullable Failed failure) {
    private static final int MAX_AUTHOR_CODE_POINTS = 160;
    private static final int MAX_TITLE_CODE_POINTS = 500;

    static AnalyzedBranch forFailure(
            BranchRequest request,
            FetchedBranch branch,
            BranchStack stack,
            GitChange change,
            FailureReason reason,
            String message) {
        return new AnalyzedBranch(
                request,
                branch,
                stack,
                change,
                null,
                null,
                null,
                List.of(),
                new Verdict.Failed(reason, message, null, null, null));
    }

    /** Returns {@code failure}, or the verdict of a graph that stays invalid after {@code earlierChanges}. */
    Verdict.@Nullable Failed findFailure(Iterable<Map.Entry<ChangeId, TargetImpact>> earlierChanges) {
        return diff == null
                ? failure
                : diff.findGraphError(Iterables.transform(earlierChanges, Map.Entry::getValue))
                        .map(error -> new Verdict.Failed(FailureReason.INVALID_TARGET_GRAPH, error, null, null, null))
                        .orElse(null);
    }

    /** Returns the change to accept after {@code earlierChanges}, the changes that the fetched mainline lacks. */
    AcceptedBranch createChange(Iterable<Map.Entry<ChangeId, TargetImpact>> earlierChanges, int maxTargetCount) {
        TargetImpact impact = diff == null
                ? TargetImpact.forAllTargets("it failed before target analysis", GraphEdit.NONE)
                : diff.computeImpact(earlierChanges, maxTargetCount);
        if (impact.targets().isEmpty()) {
            impact = TargetImpact.forAllTargets("it modifies no file", impact.edit());
        }
        String reason = impact.reason();
        if (reason == null
                && stack.ancestors().stream()
                        .anyMatch(ancestor -> ancestor.spec().affectsAllTargets())) {
            reason = "it inherits the targets of its parent " + stack.findParentId();
        }
        FetchedBranch.Commit first = stack.ownCommits().stream()
                .filter(commit -> commit.parents().size() == 1)
                .findFirst()
                .orElse(branch.tip());
        PullRequestOrigin origin = request.pullRequest();
        String subject = origin == null ? "" : origin.formatSubject();
        ChangeSpec spec = new ChangeSpec(
                request.id(),
                truncateAuthor(first.author()),
                truncateTitle(origin == null ? first.subject() : subject),
                impact.targets(),
                diff == null ? 0 : diff.getChangedLineCount(),
                stack.findParentId(),
                request.priority());
        List<String> ownCommits =
                stack.ownCommits().stream().map(FetchedBranch.Commit::id).toList();
        GitChange submitted = change.withTagVersion(tagVersion)
                .withSubmission(
                        diff == null ? "" : diff.computePathDigest(),
                        request.submitter(),
                        request.commitMessage() == null
                                ? subject
                                : request.commitMessage().strip() + "\n");
        return new AcceptedBranch(
                spec, submitted, new AcceptedBranch.Analysis(ownCommits, pin, reason, impact.edit(), origin));
    }

    static String truncateAuthor(String author) {
        return truncateText(author, MAX_AUTHOR_CODE_POINTS);
    }

    static String truncateTitle(String title) {
        return truncateText(title, MAX_TITLE_CODE_POINTS);
    }

    private static String truncateText(String text, int maxCodePoints) {
        return text.codePointCount(0, text.length()) <= maxCodePoints
                ? text
                : text.substring(0, text.offsetByCodePoints(0, maxCodePoints));
    }
}
