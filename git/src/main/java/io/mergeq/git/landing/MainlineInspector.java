package io.mergeq.git.landing;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.mergeq.config.Limits;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.history.LandedCommits;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.submission.OtherQueues;
import io.mergeq.git.targets.DiffAnalysis;
import io.mergeq.git.targets.GraphEdit;
import io.mergeq.git.targets.MainlineGraph;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.targets.TargetImpact;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Describes a move of the mainline that no intent made. */
public final class MainlineInspector {
    private final Mirror mirror;
    private final TargetAnalyzer analyzer;
    private final JobTargets jobTargets;
    private final Supplier<OtherQueues> otherQueues;
    private final LandedCommits.ChangeLookup history;

    public MainlineInspector(Mirror mirror, TargetAnalyzer analyzer, LandedCommits.ChangeLookup history) {
        this(mirror, analyzer, history, () -> OtherQueues.NONE);
    }

    public MainlineInspector(
            Mirror mirror,
            TargetAnalyzer analyzer,
            LandedCommits.ChangeLookup history,
            Supplier<OtherQueues> otherQueues) {
        this.otherQueues = otherQueues;
        this.history = history;
        this.mirror = mirror;
        this.analyzer = analyzer;
        this.jobTargets = new JobTargets(analyzer);
    }

    public JobTargets getJobTargets() {
        return jobTargets;
    }

    public RemovedLandingCheck createRemovedLandingCheck() {
        return new RemovedLandingCheck(mirror, history, otherQueues);
    }

    /** Compares {@code oldCommit} with the fetched {@code commit}, and finds the {@code submissions} that it holds. */
    public Inspection inspectUpdate(
            String oldCommit, String commit, List<Submission> submissions, CommitOptions options) throws GitException {
        return new Inspection(oldCommit, commit, submissions, options);
    }

    /** See {@link LandingCommits#rebaseChanges}. */
    public List<AcceptedBranch> rebaseChanges(
            String tip, List<Submission> containers, List<Submission> undecided, CommitOptions options)
            throws GitException {
        return new LandingCommits(mirror, history, options)
                .rebaseChanges(
                        tip, AcceptedBranch.fromSubmissions(containers), AcceptedBranch.fromSubmissions(undecided));
    }

    /** See {@link LandingCommits#createCommits}. */
    public ApplyResult createCommits(String tip, List<Submission> changes, long commitTimeS, CommitOptions options)
            throws GitException {
        return new LandingCommits(mirror, history, options).createCommits(tip, changes, commitTimeS);
    }

    /**
     * Returns how many leading {@code commits} on {@code tip} affect only the targets of their element of {@code changes}. Those
     * targets come from the graph at submission, which other landings or another target command may have changed since. A commit may
     * also add only the inputs that its submission found, because its builds may have lacked the changes of any other.
     */
    public int countCoveredCommits(String tip, List<String> commits, List<Submission> changes) throws GitException {
        if (changes.stream()
                .limit(commits.size())
                .allMatch(change -> change.spec().affectsAllTargets())) {
            return commits.size();
        }
        List<Set<String>> paths = ModifiedPaths.readPaths(mirror.getGit(), tip, commits);
        MainlineGraph graph = analyzer.loadMainlineGraph(tip, commits.get(commits.size() - 1));
        Set<String> extendedTargets = GraphEdit.findUnlistedInputs(
                graph.getNewInputs(),
                Lists.transform(changes.subList(0, commits.size()), MainlineInspector::getGraphEdit));
        int count = 0;
        while (count < commits.size()
                && isCovered(changes.get(count), commits.get(count), paths.get(count), graph, extendedTargets)) {
            count++;
        }
        return count;
    }

    /**
     * Returns the error of the first of {@code changes} whose element of {@code commits} makes the target graph invalid. Two changes
     * can be valid separately, and a change may have been accepted with a target that another was to add.
     */
    public Map<ChangeId, String> findGraphErrors(String tip, List<String> commits, List<Submission> changes)
            throws GitException {
        if (commits.isEmpty()) {
            return Map.of();
        }
        String lastCommit = commits.get(commits.size() - 1);
        boolean endsInvalid =
                analyzer.analyzeDiff(tip, lastCommit).findGraphError().isPresent();
        String editingCommits = mirror.getGit()
                .runCommand("rev-list", "--first-parent", tip + ".." + lastCommit, "--", TargetAnalyzer.TARGETS_FILE)
                .output();
        for (int index = 0; index < commits.size(); index++) {
            String commit = commits.get(index);
            AcceptedBranch change = AcceptedBranch.fromSubmission(changes.get(index));
            String reason = Strings.nullToEmpty(change.analysis().allTargetsReason());
            if (endsInvalid || editingCommits.contains(commit) || reason.startsWith(DiffAnalysis.GRAPH_ERROR_PREFIX)) {
                Optional<String> error =
                        analyzer.analyzeDiff(commit + "^", commit).findGraphError();
                if (error.isPresent()) {
                    return Map.of(change.getId(), error.get());
                }
            }
        }
        return Map.of();
    }

    /** {@code extendedTargets} have gained an input in {@code graph} that no submission found. */
    private boolean isCovered(
            Submission change, String commit, Set<String> paths, MainlineGraph graph, Set<String> extendedTargets)
            throws GitException {
        if (change.spec().affectsAllTargets()
                || paths.isEmpty()
                || (GitChange.fromPayload(change.payload()).pathDigest().equals(ModifiedPaths.computeDigest(paths))
                        && graph.coversPaths(change.spec(), paths)
                        && extendedTargets.stream().noneMatch(change.spec()::listsTarget))) {
            return true;
        }
        TargetImpact impact = computeMainlineImpact(analyzer.analyzeDiff(commit + "^", commit), List.of());
        return listsTargets(change, impact)
                && findExtendedTargets(change, impact).isEmpty();
    }

    /**
     * Returns the heads of the {@code builds} that lack an edit of an input which {@code commit} adds, and which the submission of its
     * {@code change} did not find. Returns nothing if {@code commit} affects a target that {@code change} lacks.
     */
    public Optional<Set<ChangeId>> findOutdatedChanges(
            String commit, Submission change, List<OutdatedBuilds.BuildBase> builds) throws GitException {
        DiffAnalysis diff = analyzer.analyzeDiff(commit + "^", commit);
        TargetImpact impact = computeMainlineImpact(diff, List.of());
        if (!listsTargets(change, impact)) {
            return Optional.empty();
        }
        Set<String> extendedTargets = findExtendedTargets(change, impact);
        OutdatedBuilds.Inputs inputs = new OutdatedBuilds.Inputs() {
            @Override
            public boolean containsAnyPath(Set<String> paths) {
                return diff.mayAffectTargets(paths, extendedTargets);
            }

            @Override
            public boolean isDefinedDifferently(String base) throws GitException {
                ApplyResult trial = new ChangeApplier(mirror)
                        .applyChanges(base, List.of(change.toTreeChange()), ChangeApplier.TRIAL_TIME_S);
                return trial.failure() != null
                        || analyzer.analyzeDiff(trial.tip(), commit).mayRedefineInputs(extendedTargets);
            }
        };
        return Optional.of(new OutdatedBuilds(mirror, history).findHeads(commit + "^", builds, inputs));
    }

    private static boolean listsTargets(Submission change, TargetImpact impact) {
        return impact.targets().stream().allMatch(change.spec()::listsTarget);
    }

    private static Set<String> findExtendedTargets(Submission change, TargetImpact impact) {
        return GraphEdit.findUnlistedInputs(impact.edit().newInputs(), List.of(getGraphEdit(change)));
    }

    private static GraphEdit getGraphEdit(Submission change) {
        return AcceptedBranch.fromSubmission(change).analysis().graphEdit();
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
        private final CommitOptions options;
        /** Null if the remote no longer has {@code oldCommit}. */
        private final @Nullable DiffAnalysis diff;

        private final List<LandingIntent.Member> landedChanges;
        private final Set<ChangeId> landedIds;

        /** The commits that the move adds or removes. */
        private final Set<String> movedCommits;

        private final Set<ChangeId> inspectedChanges = new HashSet<>();
        private final List<ChangeId> unmergeableChanges = new ArrayList<>();

        /** The commits that the landings of the move list. Null until {@link #rebaseChanges} has read them. */
        private @Nullable Set<String> listedCommits;

        private final Map<ChangeId, List<AcceptedBranch>> rebasesById = new HashMap<>();

        private Inspection(String oldCommit, String commit, List<Submission> submissions, CommitOptions options)
                throws GitException {
            this.options = options;
            this.oldCommit = oldCommit;
            this.commit = commit;
            boolean oldCommitPresent = tryFetchCommit(oldCommit);
            rewritten = !oldCommitPresent || !mirror.isAncestor(oldCommit, commit);
            diff = oldCommitPresent ? analyzer.analyzeDiff(oldCommit, commit) : null;
            landedChanges = new LandingRecognizer(mirror)
                    .findLandedChanges(
                            oldCommitPresent ? oldCommit + ".." + commit : commit,
                            AcceptedBranch.fromSubmissions(submissions));
            landedIds = Set.copyOf(Lists.transform(landedChanges, LandingIntent.Member::change));
            inspectedChanges.addAll(landedIds);
            movedCommits = oldCommitPresent
                    ? Set.copyOf(mirror.getGit()
                            .runCommand("rev-list", oldCommit + "..." + commit)
                            .output()
                            .lines()
                            .toList())
                    : Set.of();
        }

        /**
         * Returns the effect of the move on {@code submissions}, the pending and held changes.
         *
         * @param rewriteConflicts the changes that are held because they conflicted with an earlier rewrite
         */
        public MainlineUpdate createUpdate(List<Submission> submissions, Set<ChangeId> rewriteConflicts)
                throws GitException {
            List<AcceptedBranch> changes = new ArrayList<>();
            List<AcceptedBranch> undecided = AcceptedBranch.fromSubmissions(submissions);
            for (AcceptedBranch change : undecided) {
                if ((rewritten || rewriteConflicts.contains(change.getId()))
                        && !inspectedChanges.contains(change.getId())
                        && mirror.tryFetchCommits(List.of(change.change().commit()))) {
                    changes.add(change);
                }
            }
            Set<ChangeId> invalidIds =
                    new LandingCommits(mirror, history, options).findInvalidChanges(commit, changes, undecided);
            StackMerger oldMerger = new StackMerger(mirror, oldCommit, undecided);
            StackMerger merger = new StackMerger(
                    mirror,
                    commit,
                    undecided.stream()
                            .filter(change -> !landedIds.contains(change.getId()))
                            .toList());
            for (AcceptedBranch change : changes) {
                if (invalidIds.contains(change.getId())
                        || (merger.hasConflict(change)
                                && (rewriteConflicts.contains(change.getId())
                                        || diff == null
                                        || !oldMerger.hasConflict(change)))) {
                    unmergeableChanges.add(change.getId());
                }
                inspectedChanges.add(change.getId());
            }
            TargetImpact impact = diff == null ? null : computeMainlineImpact(diff, submissions);
            // Without a known graph, even an empty diff has all targets.
            boolean hasSameTree = diff != null && mirror.readTreeId(oldCommit).equals(mirror.readTreeId(commit));
            return new MainlineUpdate(
                    oldCommit,
                    commit,
                    rewritten,
                    impact == null
                            ? List.of(ChangeSpec.ALL_TARGETS)
                            : addLandedTargets(hasSameTree ? List.of() : impact.targets(), submissions),
                    impact == null || (!hasSameTree && impact.extendsGraph()),
                    landedChanges,
                    unmergeableChanges);
        }

        /** Returns the new forms of those {@code submissions} of which a landing in the move has landed only a part. */
        public List<AcceptedBranch> rebaseChanges(List<Submission> submissions) throws GitException {
            List<AcceptedBranch> undecided = AcceptedBranch.fromSubmissions(submissions).stream()
                    .filter(change -> !landedIds.contains(change.getId()))
                    .toList();
            if (rewritten || undecided.isEmpty()) {
                return List.of();
            }
            if (listedCommits == null) {
                listedCommits = new LandingRecognizer(mirror).findListedCommits(oldCommit + ".." + commit);
            }
            List<AcceptedBranch> rebased = new ArrayList<>();
            for (AcceptedBranch change : undecided) {
                if (!rebasesById.containsKey(change.getId())
                        && !Collections.disjoint(
                                listedCommits, change.analysis().ownCommits())) {
                    rebasesById.put(
                            change.getId(),
                            new LandingCommits(mirror, history, options)
                                    .rebaseChanges(commit, List.of(change), undecided));
                }
                rebased.addAll(rebasesById.getOrDefault(change.getId(), List.of()));
            }
            return rebased;
        }

        /** Builds may have assumed a landed change or a pushed commit whose content the same move has removed again. */
        private List<String> addLandedTargets(List<String> diffTargets, List<Submission> submissions) {
            Set<String> targets = new TreeSet<>(diffTargets);
            AcceptedBranch.fromSubmissions(submissions).stream()
                    .filter(change -> landedIds.contains(change.getId())
                            || change.analysis().ownCommits().stream().anyMatch(movedCommits::contains))
                    .forEachOrdered(change -> targets.addAll(change.spec().targets()));
            return targets.contains(ChangeSpec.ALL_TARGETS) || targets.size() > Limits.DEFAULT.maxTargetsPerChange()
                    ? List.of(ChangeSpec.ALL_TARGETS)
                    : List.copyOf(targets);
        }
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
