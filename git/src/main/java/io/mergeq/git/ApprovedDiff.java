package io.mergeq.git;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Streams;
import io.mergeq.core.queue.ChangeId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Compares what a change lands with the diff that a code host showed for it. That diff starts at the merge base with the target
 * branch, where an inherited commit and its revert cancel out. See journal/bug-pulls-squash-lands-unshown-revert.md. Thread-safe.
 */
public record ApprovedDiff(Mirror mirror) {
    /** Returns the paths in which {@code change} lands edits that its diff against one of {@code targetTips} did not show. */
    public List<String> listUnshownPaths(GitChange change, List<String> targetTips) throws GitException {
        Set<String> shownBases = new HashSet<>();
        for (String tip : targetTips) {
            shownBases.addAll(listMergeBases(tip, change.commit()));
        }
        return compareBases(change, shownBases);
    }

    /**
     * Like {@link #listUnshownPaths(GitChange, List)}, for each tip that the fetched mainline has had since {@code time}.
     *
     * @param knownTip a tip that the mainline had before {@code time}. A direct push can be much later than its committer time
     * @param landedInTime whether a change had landed at {@code time}. Its commit is created before the push, which can take long
     */
    public List<String> listUnshownPaths(
            GitChange change, Instant time, String knownTip, Predicate<ChangeId> landedInTime) throws GitException {
        Instant startTime = findLanding(
                        "--first-parent", "--min-age=" + time.getEpochSecond(), MirrorFiles.MAINLINE_REF)
                .filter(landing -> !landedInTime.test(landing.id()))
                .map(Landing::commitTime)
                .orElse(time);
        List<String> newestBases = listMergeBases(MirrorFiles.MAINLINE_REF, change.commit());
        Set<String> shownBases = new HashSet<>(newestBases);
        for (List<String> tips : List.of(listMainlineTips(change.commit(), startTime), listTipsSince(knownTip))) {
            if (tips.size() > 1) {
                collectMergeBases(
                        tips,
                        newestBases,
                        listMergeBases(tips.get(tips.size() - 1), change.commit()),
                        change.commit(),
                        shownBases);
            }
        }
        if (shownBases.size() > 1 && !newestBases.isEmpty()) {
            removeBasesBeforeLanding(shownBases, newestBases.get(0));
        }
        return compareBases(change, shownBases);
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
        for (String base : List.copyOf(shownBases)) {
            if (landing.isPresent() && !mirror.isAncestor(landing.get().commit(), base)) {
                shownBases.remove(base);
            }
        }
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

    /** Applying the shown diff to the base of {@code change} must give its head. */
    private List<String> compareBases(GitChange change, Set<String> shownBases) throws GitException {
        Set<String> paths = new TreeSet<>();
        TreeMerger merger = new TreeMerger(mirror);
        for (String shownBase : shownBases) {
            if (!change.baseCommits().equals(List.of(shownBase))
                    || !change.computedBase().merges().isEmpty()) {
                String base = merger.computeBaseTree(change);
                TreeMerger.Merge merge = merger.mergeTrees(shownBase, base, change.commit());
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
        List<String> tips = new ArrayList<>(List.of(MirrorFiles.MAINLINE_REF));
        // Each line has a commit and its parents.
        for (String line : mirror.getGit()
                .runCommand(
                        "rev-list",
                        "--first-parent",
                        "--parents",
                        "--max-age=" + time.getEpochSecond(),
                        MirrorFiles.MAINLINE_REF,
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
                .runCommand("rev-list", "--first-parent", "--ancestry-path", knownTip + ".." + MirrorFiles.MAINLINE_REF)
                .output();
        return Streams.concat(Stream.of(MirrorFiles.MAINLINE_REF), descendants.lines(), Stream.of(knownTip))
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
