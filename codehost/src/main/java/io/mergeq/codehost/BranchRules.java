package io.mergeq.codehost;

import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The reviews and checks that the default branch requires. Hosts do not apply them to mergeq's pushes. */
public record BranchRules(int approvalCount, List<RequiredCheck> requiredChecks) {
    /** Requires that at least one check satisfies {@code matcher}, and that all such checks have passed. */
    public record RequiredCheck(String name, Predicate<Check> matcher) {}

    /**
     * The latest approval or request for changes of a reviewer whom the host counts.
     *
     * @param baseBranch the branch that the pull request targeted at {@code time}; empty if unknown, or if that name may since
     *     have passed to another branch
     * @param time on the clock of {@link PullRequest.HeadHistory}
     * @param submittedAt on the host's wall clock
     * @param survivesPush whether the host's rules count it although the head has moved from {@code commit}
     */
    public record Review(
            String user,
            boolean approved,
            String commit,
            String baseBranch,
            long time,
            Instant submittedAt,
            boolean survivesPush) {
        public boolean approvesCommit(String headCommit) {
            return approved && commit.equals(headCommit);
        }

        public Review withUnknownBase() {
            return new Review(user, approved, commit, "", time, submittedAt, survivesPush);
        }

        /** Returns an approval of {@code headCommit} if the host keeps this one, and otherwise this review. */
        public Review applyToCommit(String headCommit) {
            return approved && survivesPush && !commit.isEmpty()
                    ? new Review(user, approved, headCommit, baseBranch, time, submittedAt, survivesPush)
                    : this;
        }
    }

    /**
     * The latest result of a check on the head commit.
     *
     * @param appId the GitHub App that reported it, 0 for none, or {@link #HIDDEN_APP_ID}
     */
    public record Check(String name, long appId, CommitStatus.State state) {
        /** Stands for a private App that GitHub does not name. It satisfies no check that is required of one App. */
        public static final long HIDDEN_APP_ID = -1;
    }

    /**
     * Describes the first requirement that is not met, or returns null.
     *
     * @param fromFork whether users without write permission can move the head; one approval is then always required
     */
    public @Nullable String findUnmetRequirement(
            String headCommit, boolean fromFork, List<Review> reviews, List<Check> checks) {
        for (Review review : reviews) {
            if (!review.approved()) {
                return review.user() + " has requested changes";
            }
        }
        String missingApprovals = describeMissingApprovals(headCommit, fromFork, reviews);
        if (missingApprovals != null) {
            return missingApprovals;
        }
        for (RequiredCheck required : requiredChecks) {
            List<Check> matches = checks.stream().filter(required.matcher()).toList();
            if (matches.isEmpty() && !required.name().equals(CodeHost.STATUS_NAME)) {
                boolean hasHiddenApp = checks.stream()
                        .anyMatch(check -> check.appId() == Check.HIDDEN_APP_ID
                                && check.name().equals(required.name()));
                return "required check " + required.name()
                        + (hasHiddenApp
                                ? " is from an unidentified private App; give that App a logo, or accept any source"
                                : " has not started");
            }
            for (Check check : matches) {
                if (check.state() != CommitStatus.State.SUCCESS) {
                    return "required check " + check.name()
                            + (check.state() == CommitStatus.State.PENDING ? " has not finished" : " has failed");
                }
            }
        }
        return null;
    }

    /** Returns null if {@code headCommit} has enough approvals. */
    public @Nullable String describeMissingApprovals(String headCommit, boolean fromFork, List<Review> reviews) {
        int requiredCount = Math.max(approvalCount, fromFork ? 1 : 0);
        long actualCount = reviews.stream()
                .filter(review -> review.approvesCommit(headCommit))
                .map(Review::user)
                .distinct()
                .count();
        return actualCount < requiredCount
                ? "the latest commit has " + actualCount + " of " + requiredCount + " required approvals"
                : null;
    }
}
