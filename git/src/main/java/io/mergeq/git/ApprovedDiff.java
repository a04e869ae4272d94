package io.mergeq.git;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Streams;
import io.mergeq.core.model.ChangeId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Compares what a change lands with the diff that a code host showed for it. That diff starts at the merge base with the target
 * branch, where an inherited commit and its revert cancel out. See journal/bugs/pulls-squash-lands-unshown-revert.md. Thread-safe.
 */
public record ApprovedDiff(Mirror mirror) {
    /** Returns the paths in which {@code change} lands edits that its diff against one of {@code targetTips} did not show. */
    public List<String> listUnshownPaths(GitChange change, List<String> targetTips) throws GitException {
        Set<String> shownBases = new HashSet<>();
        for (String tip : targetTips) {
            shownBases.addAll(listMergeBases(tip, change.commit()));
        }
        return compareBases(change, change.commit(), shownBases);
    }

    /**
     * Like {@link #listUnshownPaths(GitChange, List)}, for each tip that the fetched mainline has had since {@code time}.
     *
     * @param knownTip a tip that the mainline had before {@code time}. A direct push can be much later than its committer time
     * @param landedInTime whether a change had landed at {@code time}. Its commit is created before the push, which can take long
     */
    public List<String> listUnshownPaths(
            GitChange change, Instant time, String knownTip, Predicate<ChangeId> landedInTime) throws GitException {
        String head = change.commit();
        List<String> paths = compareBases(change, head, listShownBases(head, time, knownTip, landedInTime));
        if (paths.isEmpty()
                || change.baseCommits().size() < 2
                || !listMergeBases(mirror.getRefs().getLocalRef(), head).containsAll(change.baseCommits())) {
            return paths;
        }
        // Several merge bases can conflict. Nothing lands in a path in which the mainline equals the head.
        Set<String> differentPaths =
                Set.copyOf(listModifiedPaths(mirror.getRefs().getLocalRef(), head));
        return paths.stream().filter(differentPaths::contains).toList();
    }

    /**
     * Returns whether each diff that {@code approvedCommit} has shown since {@code time} gives {@code head}, if it is applied to the
     * mainline commit from which {@code head} starts, and no new ancestor has another edit. See {@link #listUnshownPaths(GitChange, Instant, String, Predicate)}.
     */
    public boolean hasSameDiff(
            String approvedCommit, String head, Instant time, String knownTip, Predicate<ChangeId> landedInTime)
            throws GitException {
        return repeatsDiff(head, approvedCommit, listShownBases(approvedCommit, time, knownTip, landedInTime))
                && repeatsApprovedHistory(approvedCommit, head);
    }

    /** Returns whether {@code commit} adds to the mainline the diff from each of {@code originalBases} to {@code original}. */
    private boolean repeatsDiff(String commit, String original, Set<String> originalBases) throws GitException {
        List<String> bases = listMergeBases(mirror.getRefs().getLocalRef(), commit);
        return bases.size() == 1
                && !originalBases.isEmpty()
                && compareBases(new GitChange(commit, commit, bases), original, originalBases)
                        .isEmpty();
    }

    /**
     * The ancestors of {@code head} land too. Each new one must have the diff of {@code approvedCommit}, as an earlier update does,
     * or that of the approved commit with its author time, which a rebase keeps.
     */
    private boolean repeatsApprovedHistory(String approvedCommit, String head) throws GitException {
        ListMultimap<String, String> approvedCommitsByTime = listCommitsByAuthorTime(approvedCommit);
        for (Map.Entry<String, String> entry :
                listCommitsByAuthorTime(head, "^" + approvedCommit).entries()) {
            Iterable<String> originals =
                    Iterables.concat(approvedCommitsByTime.get(entry.getKey()), List.of(approvedCommit));
            if (!entry.getValue().equals(head) && !repeatsAnyDiff(entry.getValue(), originals)) {
                return false;
            }
        }
        return true;
    }

    private boolean repeatsAnyDiff(String commit, Iterable<String> originals) throws GitException {
        for (String original : originals) {
            if (repeatsDiff(
                    commit, original, Set.copyOf(listMergeBases(mirror.getRefs().getLocalRef(), original)))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the commits of {@code revisions} that the mainline lacks. */
    private ListMultimap<String, String> listCommitsByAuthorTime(String... revisions) throws GitException {
        List<String> command = new ArrayList<>(List.of(
                "log", "-z", "--format=%at%x00%H", "^" + mirror.getRefs().getLocalRef()));
        command.addAll(List.of(revisions));
        ListMultimap<String, String> commitsByTime = ArrayListMultimap.create();
        Lists.partition(
                        mirror.getGit()
                                .runUnchecked("", command)
                                .requireSuccess()
                                .splitFields(),
                        2)
                .forEach(fields -> commitsByTime.put(fields.get(0), fields.get(1)));
        return commitsByTime;
    }

    /** Returns the commits from which the host's diff of {@code head} may have started since {@code time}. */
    private Set<String> listShownBases(String head, Instant time, String knownTip, Predicate<ChangeId> landedInTime)
            throws GitException {
        Instant startTime = findLanding(
                        "--first-parent",
                        "--min-age=" + time.getEpochSecond(),
                        mirror.getRefs().getLocalRef())
                .filter(landing -> !landedInTime.test(landing.id()))
                .map(Landing::commitTime)
                .orElse(time);
        List<String> newestBases = listMergeBases(mirror.getRefs().getLocalRef(), head);
        Set<String> shownBases = new HashSet<>(newestBases);
        for (List<String> tips : List.of(listMainlineTips(head, startTime), listTipsSince(knownTip))) {
            if (tips.size() > 1) {
                collectMergeBases(tips, newestBases, listMergeBases(tips.get(tips.size() - 1), head), head, shownBases);
            }
        }
        if (shownBases.size() > 1 && !newestBases.isEmpty()) {
            removeBasesBeforeLanding(shownBases, newestBases.get(0));
        }
        return shownBases;
    }

    private record Landing(String commit, Instant commitTime, ChangeId id) {}

    /** Returns the first commit that {@code git log} lists with {@code arguments}, if it is a landing. */
    private Optional<Landing> findLanding(String... arguments) throws GitException {
        List<String> command = new ArrayList<>(List.of("log", "-1", "-z", "--format=%H%x00%ct%x00%B"));
        command.addAll(List.of(arguments));
        List<String> fields =
                mirror.getGit().runUnchecked("", command).requireSuccess().splitFields();
        return fields.isEmpty()
                ? Optional.empty()
                : Optional.ofNullable(SquashedMessage.findChangeId(fields.get(2)))
                        .map(id ->
                                new Landing(fields.get(0), Instant.ofEpochSecond(Long.parseLong(fields.get(1))), id));
    }

    /** After {@code git pull} and a push, a first parent never was a tip. Every tip had the landings that the branch has. */
    private void removeBasesBeforeLanding(Set<String> shownBases, String newestBase) throws GitException {
        Optional<Landing> landing = findLanding("--grep=^" + SquashedMessage.CHANGE_ID_PREFIX, newestBase);
        if (landing.isEmpty() || isCopy(landing.get())) {
            return;
        }
        for (String base : List.copyOf(shownBases)) {
            if (!mirror.isAncestor(landing.get().commit(), base)) {
                shownBases.remove(base);
            }
        }
    }

    /** A cherry-pick of a landing keeps its trailers, and reaches the mainline as a commit that another landing lists. */
    private boolean isCopy(Landing landing) throws GitException {
        return findLanding(
                        "--grep=^" + SquashedMessage.COMMIT_PREFIX + landing.commit(),
                        landing.commit() + ".." + mirror.getRefs().getLocalRef())
                .isPresent();
    }

    /** Returns the paths that {@code change} modifies. */
    public List<String> listOwnPaths(GitChange change) throws GitException {
        return listModifiedPaths(new TreeMerger(mirror).computeBaseTree(change), change.commit());
    }

    /** Returns the paths in the host's diff of {@code head} against {@code targetTip}. */
    public List<String> listShownPaths(String head, String targetTip) throws GitException {
        List<String> bases = listMergeBases(targetTip, head);
        return bases.isEmpty() ? List.of() : listModifiedPaths(bases.get(0), head);
    }

    /** Applying the diff from each of {@code shownBases} to {@code shownCommit} to the base of {@code change} must give its head. */
    private List<String> compareBases(GitChange change, String shownCommit, Set<String> shownBases)
            throws GitException {
        Set<String> paths = new TreeSet<>();
        TreeMerger merger = new TreeMerger(mirror);
        for (String shownBase : shownBases) {
            if (!shownCommit.equals(change.commit())
                    || !change.baseCommits().equals(List.of(shownBase))
                    || !change.computedBase().merges().isEmpty()) {
                String base = merger.computeBaseTree(change);
                TreeMerger.Merge merge = merger.mergeTrees(shownBase, base, shownCommit);
                paths.addAll(
                        merge.clean() || !merge.conflictingPaths().isEmpty()
                                ? merge.conflictingPaths()
                                : listModifiedPaths(base, change.commit()));
                paths.addAll(listModifiedPaths(merge.tree(), change.commit()));
                for (String path : merger.findUnionPaths(change.commit(), listModifiedPaths(base, change.commit()))) {
                    if (restoresLine(path, shownBase, base, change.commit())) {
                        paths.add(path);
                    }
                }
            }
        }
        return List.copyOf(paths);
    }

    /** Returns whether {@code head} adds a line that {@code base} removed from {@code shownBase}. A union merge can keep it silently. */
    private boolean restoresLine(String path, String shownBase, String base, String head) throws GitException {
        Multiset<String> baseLines = readLines(base, path);
        return Multisets.intersection(
                        Multisets.difference(readLines(shownBase, path), baseLines),
                        Multisets.difference(readLines(head, path), baseLines))
                .stream()
                .anyMatch(line -> !line.isBlank());
    }

    private Multiset<String> readLines(String tree, String path) throws GitException {
        return HashMultiset.create(new CommitFiles(mirror)
                .readFirstFile(tree, List.of(path))
                .lines()
                .toList());
    }

    /** Returns the tips, newest first. No tip is older than a mainline commit that {@code head} contains. */
    private List<String> listMainlineTips(String head, Instant time) throws GitException {
        List<String> tips = new ArrayList<>(List.of(mirror.getRefs().getLocalRef()));
        // Each line has a commit and its parents.
        for (String line : mirror.getGit()
                .runCommand(
                        "rev-list",
                        "--first-parent",
                        "--parents",
                        "--max-age=" + time.getEpochSecond(),
                        mirror.getRefs().getLocalRef(),
                        "^" + head)
                .output()
                .lines()
                .toList()) {
            Splitter.on(' ').splitToStream(line).skip(1).findFirst().ifPresent(tips::add);
        }
        return tips;
    }

    /** Returns the tips down to {@code knownTip}, newest first, or none if a force-push has deleted that commit. */
    private List<String> listTipsSince(String knownTip) throws GitException {
        if (!mirror.tryFetchCommits(List.of(knownTip))) {
            return List.of();
        }
        String descendants = mirror.getGit()
                .runCommand(
                        "rev-list",
                        "--first-parent",
                        "--ancestry-path",
                        knownTip + ".." + mirror.getRefs().getLocalRef())
                .output();
        return Streams.concat(Stream.of(mirror.getRefs().getLocalRef()), descendants.lines(), Stream.of(knownTip))
                .toList();
    }

    /** Merge bases only advance along {@code tips}, so a range whose ends have equal ones needs no search. */
    private void collectMergeBases(
            List<String> tips, List<String> firstBases, List<String> lastBases, String head, Set<String> bases)
            throws GitException {
        bases.addAll(lastBases);
        if (tips.size() > 2 && !firstBases.equals(lastBases)) {
            int middle = tips.size() / 2;
            List<String> middleBases = listMergeBases(tips.get(middle), head);
            collectMergeBases(tips.subList(0, middle + 1), firstBases, middleBases, head, bases);
            collectMergeBases(tips.subList(middle, tips.size()), middleBases, lastBases, head, bases);
        }
    }

    private List<String> listMergeBases(String tip, String head) throws GitException {
        GitResult result = mirror.getGit().runUnchecked("", List.of("merge-base", "--all", tip, head));
        if (result.exitStatus() > 1) {
            throw result.toException();
        }
        return result.output().lines().toList();
    }

    private List<String> listModifiedPaths(String oldTree, String newTree) throws GitException {
        return ModifiedPaths.listPaths(mirror.getGit(), oldTree, newTree);
    }
}
