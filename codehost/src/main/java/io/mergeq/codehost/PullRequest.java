package io.mergeq.codehost;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A pull request at one point in time.
 *
 * @param version its value in {@link CodeHost#listLabelledVersions}; empty if unknown
 * @param open false once it is closed or merged
 * @param headBranch its branch in the queue's repository; null if its commits are elsewhere, as in a fork
 * @param labelEvent the latest addition of the queue's label; null unless it is open and has that label
 * @param urgentLabel the latest addition of the label for urgency, if it has that label; read only together with a {@code labelEvent}
 * @param requirements what the mainline requires of {@code headCommit}; read only together with a {@code labelEvent}
 * @param history may send a request, unless there is a {@code labelEvent}
 * @param commitMessage what the host's merge button would propose; may send a request, and needs a {@code labelEvent}
 * @param status mergeq's status on {@code headCommit}
 */
public record PullRequest(
        long number,
        String version,
        String url,
        String title,
        String author,
        boolean open,
        boolean draft,
        BaseBranch base,
        @Nullable String headBranch,
        String headCommit,
        @Nullable LabelEvent labelEvent,
        @Nullable UrgentLabel urgentLabel,
        boolean hasLowPriorityLabel,
        Requirements requirements,
        Supplier<HeadHistory> history,
        Supplier<String> commitMessage,
        @Nullable CommitStatus status) {
    /** The branch that a pull request targets, and its tip, which is empty if the branch was deleted. */
    public record BaseBranch(String name, String commit, boolean isProtected) {}

    /**
     * An addition of the queue's label by {@code user}.
     *
     * @param timeS a Unix time, or 0 if unknown
     * @param replacedBase the base at that time if somebody other than mergeq has changed the base since, and otherwise null
     */
    public record LabelEvent(
            String id,
            long timeS,
            String user,
            boolean userCanWrite,
            @Nullable String replacedBase) {
        public LabelEvent(String id, long timeS, String user, boolean userCanWrite) {
            this(id, timeS, user, userCanWrite, null);
        }
    }

    /** An addition of the label for urgency by {@code user}. */
    public record UrgentLabel(String eventId, String user) {}

    /**
     * The reviews of a pull request, and a function that describes what is missing if only some of them count.
     *
     * @param needsNewVersion whether only a change of the pull request's version or of the settings can make it qualify
     * @param codeOwners null unless code owners must approve
     */
    public record Requirements(
            List<BranchRules.Review> reviews,
            Function<List<BranchRules.Review>, Optional<String>> evaluator,
            boolean needsNewVersion,
            @Nullable OwnerMatcher codeOwners) {
        public static final Requirements NOT_READ =
                new Requirements(List.of(), reviews -> Optional.of("its reviews were not read"));

        public Requirements(
                List<BranchRules.Review> reviews, Function<List<BranchRules.Review>, Optional<String>> evaluator) {
            this(reviews, evaluator, false, null);
        }
    }

    /** Decides whether {@code approvals}, which are of the head commit, include that of {@code owner}, an entry of CODEOWNERS. */
    public interface OwnerMatcher {
        boolean hasApproved(String owner, List<BranchRules.Review> approvals);
    }

    /**
     * What the host recorded about the head branch. Times are positive, and order the events of all pull requests.
     *
     * @param rewriteTime the latest event at which the branch may have lost commits, such as a force-push; 0 if none
     * @param recordedRewriteTime like {@code rewriteTime}, without the events that only delete the record of earlier pushes
     * @param startTime after this, every such event is on record, and there is none; at least {@code rewriteTime}
     * @param endTime when the pull request was closed, which ends the record; {@link Long#MAX_VALUE} while it is open, and 0 while the record lacks the latest push
     * @param commitsByTime the commits at which the branch is known to have been; it may omit any
     * @param pushedCommits the commits that the base branch lacked when they were pushed; empty if unknown
     */
    public record HeadHistory(
            long rewriteTime,
            long recordedRewriteTime,
            long startTime,
            long endTime,
            NavigableMap<Long, String> commitsByTime,
            Set<String> pushedCommits) {
        public HeadHistory(long rewriteTime, long startTime, long endTime, NavigableMap<Long, String> commitsByTime) {
            this(rewriteTime, rewriteTime, startTime, endTime, commitsByTime, Set.of());
        }

        public HeadHistory(long rewriteTime, long startTime, long endTime) {
            this(rewriteTime, startTime, endTime, Collections.emptyNavigableMap());
        }
    }

    /** Returns a copy whose head is {@code commit}, which shows {@code commitStatus}. */
    public PullRequest withStatus(String commit, CommitStatus commitStatus) {
        return createCopy(open, commit, commitStatus);
    }

    /** Returns a copy that is no longer open. */
    public PullRequest toClosed() {
        return createCopy(/* isOpen= */ false, headCommit, status);
    }

    private PullRequest createCopy(boolean isOpen, String commit, @Nullable CommitStatus commitStatus) {
        return new PullRequest(
                number,
                version,
                url,
                title,
                author,
                isOpen,
                draft,
                base,
                headBranch,
                commit,
                isOpen ? labelEvent : null,
                urgentLabel,
                hasLowPriorityLabel,
                requirements,
                history,
                commitMessage,
                commitStatus);
    }

    public boolean hasPendingStatus() {
        return status != null && status.state() == CommitStatus.State.PENDING;
    }
}
