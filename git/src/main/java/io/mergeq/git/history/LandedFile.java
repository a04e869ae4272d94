package io.mergeq.git.history;

import com.google.common.collect.Lists;
import io.mergeq.git.GitException;
import io.mergeq.git.history.FileChange.Version;
import io.mergeq.git.history.VersionDiffs.Pair;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One file that a landing modified, with its later paths and versions. Not thread-safe. */
final class LandedFile {
    private final FileChange change;
    private final List<String> paths = new ArrayList<>();
    private final List<Version> versions = new ArrayList<>();

    /** The index of the version in which the landing was last applied. */
    private int appliedIndex;

    LandedFile(FileChange change) {
        this.change = change;
        paths.add(change.newPath());
        versions.add(change.newVersion());
    }

    /** Returns the path after the last recorded change. */
    String getPath() {
        return paths.get(paths.size() - 1);
    }

    /** Returns every path that the file has had since before the landing. */
    List<String> listPaths() {
        return List.copyOf(Lists.asList(change.oldPath(), paths.toArray(String[]::new)));
    }

    /** Records the next change of the file. */
    void recordChange(FileChange later) {
        if (!later.newPath().equals(getPath())) {
            paths.add(later.newPath());
        }
        versions.add(later.newVersion());
    }

    /** Records that the last recorded change has applied the landing again, possibly with a fix. */
    void recordReapplication() {
        appliedIndex = versions.size() - 1;
    }

    /** Returns the pairs that {@link #isLost} usually compares. */
    List<Pair> listPairs(Map<String, FileChange> headChanges) {
        Version head = findHeadVersion(headChanges);
        return head == null || !getLastVersion().exists()
                ? List.of()
                : List.of(
                        new Pair(change.oldVersion(), change.newVersion()),
                        new Pair(change.newVersion(), getLastVersion()),
                        new Pair(change.newVersion(), head));
    }

    /**
     * Returns whether the last version lacks a part of the landing that a branch's head has.
     *
     * @param headChanges maps each path in which the head differs from the last tree to its change from that tree
     * @param countsEdits whether any edit of a hunk counts, and not only its earlier state
     */
    boolean isLost(Map<String, FileChange> headChanges, VersionDiffs diffs, boolean countsEdits) throws GitException {
        FileChange oldPathChange = headChanges.get(change.oldPath());
        boolean isOldPathRestored =
                oldPathChange != null && !oldPathChange.newVersion().exists();
        if (!change.newVersion().exists()) {
            return isOldPathRestored;
        }
        // While the renamed file has another path, the file at the old path is a new one.
        return (change.isRename()
                        && isOldPathRestored
                        && (!getLastVersion().exists() || getPath().equals(change.oldPath())))
                || hasLostEdit(headChanges, diffs, countsEdits);
    }

    private boolean hasLostEdit(Map<String, FileChange> headChanges, VersionDiffs diffs, boolean countsEdits)
            throws GitException {
        Version old = change.oldVersion();
        Version landed = change.newVersion();
        Version last = getLastVersion();
        Version head = findHeadVersion(headChanges);
        if (head == null) {
            return false;
        }
        if (!old.exists() && last.exists() && !countsEdits) {
            return hasLostPart(head, diffs);
        }
        if (!last.exists()) {
            return !old.exists() || countsEdits;
        }
        if (!old.mode().equals(landed.mode())
                && last.mode().equals(old.mode())
                && !head.mode().equals(old.mode())) {
            return true;
        }
        if (last.id().equals(landed.id()) || last.id().equals(head.id())) {
            return false;
        }
        Optional<List<Hunk>> hunks = diffs.findHunks(new Pair(old, landed));
        Optional<List<Hunk>> lastHunks = diffs.findHunks(new Pair(landed, last));
        Optional<List<Hunk>> headHunks = diffs.findHunks(new Pair(landed, head));
        if (hunks.isEmpty() || lastHunks.isEmpty() || headHunks.isEmpty()) {
            // A patch is too large to read, so a revert is possible.
            return true;
        }
        if (hunks.get().stream().allMatch(hunk -> hunk.added().equals(hunk.removed()))) {
            // The file is binary, a link or a submodule, or only lines without text have changed.
            return !old.id().equals(landed.id())
                    && !head.id().equals(old.id())
                    && (last.id().equals(old.id()) || countsEdits);
        }
        for (Hunk hunk : hunks.get()) {
            if (isHunkLost(hunk, lastHunks.get(), headHunks.get(), diffs, countsEdits)) {
                return true;
            }
        }
        return hasLostPart(head, diffs);
    }

    /** Returns whether a commit has done nothing to this file but take back some lines or words of the landing, which {@code head} has. */
    private boolean hasLostPart(Version head, VersionDiffs diffs) throws GitException {
        Version landed = change.newVersion();
        List<Hunk> hunks =
                diffs.findHunks(new Pair(change.oldVersion(), landed)).orElse(List.of());
        List<Hunk> lastHunks =
                diffs.findHunks(new Pair(landed, getLastVersion())).orElse(List.of());
        List<Hunk> headHunks = diffs.findHunks(new Pair(landed, head)).orElse(List.of());
        List<UnaryOperator<List<Hunk>>> units = List.of(UnaryOperator.identity(), LandedFile::listWordHunks);
        for (UnaryOperator<List<Hunk>> unit : units) {
            List<Hunk> landedHunks = unit.apply(hunks);
            List<Hunk> lastUnits = unit.apply(lastHunks);
            List<Hunk> headUnits = unit.apply(headHunks);
            List<Hunk> reverts = null;
            for (Hunk hunk : landedHunks) {
                Hunk inverse = hunk.findInverse(lastUnits);
                if (inverse.countLines() == 0 || hunk.findInverse(headUnits).containsLines(inverse)) {
                    continue;
                }
                if (reverts == null) {
                    reverts = listPartialReverts(landedHunks, Lists.transform(readSteps(diffs), unit::apply));
                }
                if (reverts.stream()
                        .anyMatch(revert -> hunk.isPartlyUndoneBy(revert) && revert.sharesLineWith(inverse))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the hunks of those {@code steps} that only take back parts of {@code landedHunks}. */
    private static List<Hunk> listPartialReverts(List<Hunk> landedHunks, List<List<Hunk>> steps) {
        return steps.stream()
                .filter(step -> step.stream()
                        .allMatch(later -> later.isNeutral()
                                || landedHunks.stream().anyMatch(hunk -> hunk.isPartlyUndoneBy(later))))
                .flatMap(List::stream)
                .toList();
    }

    private static List<Hunk> listWordHunks(List<Hunk> hunks) {
        return hunks.stream().flatMap(hunk -> Stream.ofNullable(hunk.words())).toList();
    }

    /** {@code lastHunks} and {@code headHunks} lead from the landed version to the last one and to that of the head. */
    private boolean isHunkLost(
            Hunk hunk, List<Hunk> lastHunks, List<Hunk> headHunks, VersionDiffs diffs, boolean countsEdits)
            throws GitException {
        Hunk inverse = hunk.findInverse(lastHunks);
        if (!hunk.isUndoneAfter(lastHunks)) {
            // An unrelated edit at the position of a reverted hunk looks like an edit of that hunk, except in the
            // steps.
            return inverse.countLines() > 0
                    && hunk.isIntactAfter(headHunks)
                    && (countsEdits || isUndoneInSteps(hunk, readSteps(diffs)));
        }
        if (hunk.isMovedBy(lastHunks) && readSteps(diffs).stream().anyMatch(hunk::isMovedBy)) {
            return false;
        }
        // The head may have undone another part of the hunk.
        return !hunk.isUndoneAfter(headHunks)
                || (inverse.countLines() > 0 && !hunk.findInverse(headHunks).containsLines(inverse));
    }

    private static boolean isUndoneInSteps(Hunk hunk, List<List<Hunk>> steps) {
        boolean isUndone = false;
        for (List<Hunk> step : steps) {
            isUndone = !hunk.isRepeatedBy(step)
                    && !hunk.isMovedBy(step)
                    && (isUndone || step.stream().anyMatch(hunk::isUndoneBy));
        }
        return isUndone;
    }

    /** Returns the hunks of each change of the file since the landing was last applied. */
    private List<List<Hunk>> readSteps(VersionDiffs diffs) throws GitException {
        List<Pair> pairs = IntStream.range(appliedIndex + 1, versions.size())
                .mapToObj(index -> new Pair(versions.get(index - 1), versions.get(index)))
                .toList();
        diffs.readPairs(pairs);
        List<List<Hunk>> steps = new ArrayList<>();
        for (Pair pair : pairs) {
            diffs.findHunks(pair).ifPresent(steps::add);
        }
        return steps;
    }

    private Version getLastVersion() {
        return versions.get(versions.size() - 1);
    }

    /** Returns null if the head lacks the file, or has its last version. */
    private @Nullable Version findHeadVersion(Map<String, FileChange> headChanges) {
        for (String path : Lists.reverse(paths)) {
            FileChange headChange = headChanges.get(path);
            if (headChange == null && path.equals(getPath()) && getLastVersion().exists()) {
                return null;
            }
            if (headChange != null && headChange.newVersion().exists()) {
                return headChange.newVersion();
            }
        }
        return null;
    }
}
