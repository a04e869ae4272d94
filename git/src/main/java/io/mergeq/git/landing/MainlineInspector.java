package io.mergeq.git.landing;

import com.google.common.base.Strings;
import io.mergeq.config.Limits;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineUpdate;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.targets.DiffAnalysis;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.targets.TargetImpact;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Describes a move of the mainline that no intent made. */
public final class MainlineInspector {
    /** Bounds the search for trailers. */
    private static final int MAX_INSPECTED_COMMITS = 100_000;

    private final Mirror mirror;
    private final ChangeApplier applier;
    private final TargetAnalyzer analyzer;
    private final JobTargets jobTargets;

    public MainlineInspector(Mirror mirror, TargetAnalyzer analyzer) {
        this.mirror = mirror;
        this.applier = new ChangeApplier(mirror);
        this.analyzer = analyzer;
        this.jobTargets = new JobTargets(analyzer);
    }

    public JobTargets getJobTargets() {
        return jobTargets;
    }

    /** Compares {@code oldCommit} with the fetched {@code commit}, and finds the {@code submissions} that it holds. */
    public Inspection inspectUpdate(String oldCommit, String commit, List<Submission> submissions) throws GitException {
        return new Inspection(oldCommit, commit, submissions);
    }

    /** Returns how many leading {@code commits} on {@code tip} affect only the targets of their element of {@code changes}. */
    public int countCoveredCommits(String tip, List<String> commits, List<Submission> changes) throws GitException {
        List<Set<String>> paths = ModifiedPaths.readPaths(mirror.getGit(), tip, commits);
        int count = 0;
        while (count < commits.size() && isCovered(changes.get(count), commits.get(count), paths.get(count))) {
            count++;
        }
        return count;
    }

    /**
     * Returns the errors of the {@code changes} whose element of {@code commits} makes the target graph invalid. Two edits of
     * the targets file can be valid separately, and a change may have been accepted with a target that another was to add.
     */
    public Map<ChangeId, String> findGraphErrors(String tip, List<String> commits, List<Submission> changes)
            throws GitException {
        if (commits.isEmpty()) {
            return Map.of();
        }
        String range = tip + ".." + commits.get(commits.size() - 1);
        String editingCommits = mirror.getGit()
                .runCommand("rev-list", "--first-parent", range, "--", TargetAnalyzer.TARGETS_FILE)
                .output();
        Map<ChangeId, String> errors = new HashMap<>();
        for (int index = 0; index < commits.size(); index++) {
            String commit = commits.get(index);
            AcceptedBranch change = AcceptedBranch.fromSubmission(changes.get(index));
            String reason = Strings.nullToEmpty(change.analysis().allTargetsReason());
            if (editingCommits.contains(commit) || reason.startsWith(DiffAnalysis.GRAPH_ERROR_PREFIX)) {
                analyzer.analyzeDiff(commit + "^", commit)
                        .findGraphError()
                        .ifPresent(error -> errors.put(change.getId(), error));
            }
        }
        return errors;
    }

    private boolean isCovered(Submission change, String commit, Set<String> paths) {
        return change.spec().affectsAllTargets()
                || paths.isEmpty()
                || GitChange.fromPayload(change.payload()).pathDigest().equals(ModifiedPaths.computeDigest(paths))
                || computeMainlineImpact(analyzer.analyzeDiff(commit + "^", commit), List.of()).targets().stream()
                        .allMatch(change.spec()::listsTarget);
    }

    /**
     * Returns the impact of moving the mainline by {@code diff}. It shares a target with each element of {@code
     * undecidedChanges} whose builds it affects.
     */
    public static TargetImpact computeMainlineImpact(DiffAnalysis diff, List<Submission> undecidedChanges) {
        return diff.computeImpact(
                AcceptedBranch.indexImpacts(AcceptedBranch.fromSubmissions(undecidedChanges)),
                Limits.DEFAULT.maxTargetsPerChange());
    }

    /** Caches the git work for one move, so that its update is cheap to create again after a change is accepted. */
    public final class Inspection {
        private final String oldCommit;
        private final String commit;
        private final boolean rewritten;
        /** Null if the remote no longer has {@code oldCommit}. */
        private final @Nullable DiffAnalysis diff;

        private final List<LandingIntent.Member> landedChanges;
        private final Set<ChangeId> inspectedChanges = new HashSet<>();
        private final List<ChangeId> unmergeableChanges = new ArrayList<>();

        private Inspection(String oldCommit, String commit, List<Submission> submissions) throws GitException {
            this.oldCommit = oldCommit;
            this.commit = commit;
            boolean oldCommitPresent = tryFetchCommit(oldCommit);
            rewritten = !oldCommitPresent || !mirror.isAncestor(oldCommit, commit);
            diff = oldCommitPresent ? analyzer.analyzeDiff(oldCommit, commit) : null;
            landedChanges = findLandedChanges(
                    oldCommitPresent ? oldCommit + ".." + commit : commit,
                    submissions.stream().map(Submission::toTreeChange).toList());
        }

        /**
         * Returns the effect of the move on {@code submissions}, the pending and held changes.
         *
         * @param rewriteConflicts the changes that are held because they conflicted with an earlier rewrite
         */
        public MainlineUpdate createUpdate(List<Submission> submissions, Set<ChangeId> rewriteConflicts)
                throws GitException {
            for (Submission submission : submissions) {
                BuildRequest.TreeChange change = submission.toTreeChange();
                boolean knownConflict = rewriteConflicts.contains(change.id());
                if ((rewritten || knownConflict)
                        && inspectedChanges.add(change.id())
                        && findFailure(commit, change) == FailureReason.MERGE_CONFLICT
                        && (knownConflict || diff == null || findFailure(oldCommit, change) == null)) {
                    unmergeableChanges.add(change.id());
                }
            }
            TargetImpact impact = diff == null ? null : computeMainlineImpact(diff, submissions);
            return new MainlineUpdate(
                    oldCommit,
                    commit,
                    rewritten,
                    impact == null ? List.of(ChangeSpec.ALL_TARGETS) : impact.targets(),
                    impact == null || impact.extendsGraph(),
                    landedChanges,
                    unmergeableChanges);
        }
    }

    /** Returns the commits in {@code range} that are one of {@code changes}, or name one in their trailer and hold its diff. */
    private List<LandingIntent.Member> findLandedChanges(String range, List<BuildRequest.TreeChange> changes)
            throws GitException {
        Map<ChangeId, BuildRequest.TreeChange> changesById = new HashMap<>();
        Map<String, ChangeId> idsByCommit = new HashMap<>();
        for (BuildRequest.TreeChange change : changes) {
            changesById.put(change.id(), change);
            idsByCommit.put(GitChange.fromPayload(change.payload()).commit(), change.id());
        }
        List<String> fields = mirror.getGit()
                .runCommand(
                        "log",
                        "-z",
                        "--reverse",
                        "--max-count=" + MAX_INSPECTED_COMMITS,
                        "--topo-order",
                        "--format=%H%x00%(trailers:key=Mergeq-Change-Id)",
                        range)
                .splitFields();
        List<LandingIntent.Member> landedChanges = new ArrayList<>();
        for (int index = 0; index < fields.size(); index += 2) {
            String commit = fields.get(index);
            ChangeId id = idsByCommit.get(commit);
            BuildRequest.TreeChange change =
                    changesById.get(id != null ? id : SquashedMessage.findChangeId(fields.get(index + 1)));
            if (change != null && findFailure(commit, change) == FailureReason.EMPTY_DIFF) {
                changesById.remove(change.id());
                landedChanges.add(new LandingIntent.Member(change.id(), commit));
            }
        }
        return landedChanges;
    }

    private @Nullable FailureReason findFailure(String commit, BuildRequest.TreeChange change) throws GitException {
        ApplyResult result = applier.applyChanges(commit, List.of(change), ChangeApplier.TRIAL_TIME_S);
        if (result.failure() != null) {
            return FailureReason.MERGE_CONFLICT;
        }
        return result.emptyChanges().isEmpty() ? null : FailureReason.EMPTY_DIFF;
    }

    /** Returns false if {@code commit} is neither an ancestor of the remote's tip nor available by its id. */
    private boolean tryFetchCommit(String commit) throws GitException {
        try {
            mirror.fetchCommits(List.of(commit));
            return true;
        } catch (GitException e) {
            // This throws in an outage and repairs a damaged mirror, so that neither is taken for a rewrite.
            mirror.fetchMainline();
            return mirror.containsCommits(List.of(commit));
        }
    }
}
