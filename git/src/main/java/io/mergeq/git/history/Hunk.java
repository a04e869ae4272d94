package io.mergeq.git.history;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hunk without context. {@code added} and {@code removed} are the hash codes of its lines. They omit the lines without a letter or
 * digit, which unrelated edits share.
 *
 * @param words the same hunk with the hash codes of words in place of those of lines; null if they were not read
 */
record Hunk(
        Range oldRange,
        Range newRange,
        Multiset<Integer> added,
        Multiset<Integer> removed,
        @Nullable Hunk words) {
    /** The lines from index {@code start} to before {@code end}. */
    record Range(int start, int end) {
        /** The range of a binary file's only hunk. */
        static final Range NONE = new Range(-1, -1);

        /** Returns whether the ranges overlap or are adjacent. */
        boolean touchesRange(Range other) {
            return start <= other.end && other.start <= end;
        }
    }

    Hunk(Range oldRange, Range newRange) {
        this(oldRange, newRange, HashMultiset.create(), HashMultiset.create(), null);
    }

    /** Returns this hunk with empty {@link #words}. */
    Hunk withWords() {
        return new Hunk(oldRange, newRange, added, removed, new Hunk(oldRange, newRange));
    }

    boolean isBinary() {
        return oldRange.equals(Range.NONE);
    }

    boolean containsLines(Hunk other) {
        return other.countLines() > 0
                && Multisets.containsOccurrences(added, other.added)
                && Multisets.containsOccurrences(removed, other.removed);
    }

    int countLines() {
        return added.size() + removed.size();
    }

    /** Returns whether {@code later}, a diff that starts at this hunk's result, keeps all its lines and restores none. */
    boolean isIntactAfter(List<Hunk> later) {
        return findInverse(later).countLines() == 0;
    }

    /** Returns whether {@code later}, a diff that starts at this hunk's result, restores the earlier state of this hunk. */
    boolean isUndoneAfter(List<Hunk> later) {
        Hunk net = cancelLines();
        // Several equal lines identify a block at any position.
        if (net.added.isEmpty() && net.countLines() > 1 && net.swapSides().isRepeatedBy(later)) {
            return true;
        }
        return isUndoneBy(combineHunks(listTouchingHunks(later)))
                && !(net.removed.isEmpty() && net.countLines() > 1 && isRepeatedBy(later));
    }

    /** Returns whether one hunk of {@code diff} makes this edit. */
    boolean isRepeatedBy(List<Hunk> diff) {
        Hunk net = cancelLines();
        return diff.stream().anyMatch(hunk -> hunk.cancelLines().containsLines(net));
    }

    /** Returns whether this hunk is an insertion whose lines {@code diff} both removes and adds. */
    boolean isMovedBy(List<Hunk> diff) {
        Hunk net = cancelLines();
        return net.removed.isEmpty() && combineHunks(diff).containsLines(withLines(net.added, net.added));
    }

    /** Returns whether {@code later}, which is at the position of this hunk, restores its earlier state or replaces a part by that. */
    boolean isUndoneBy(Hunk later) {
        Hunk net = cancelLines();
        Hunk laterNet = later.cancelLines();
        if (net.removed.isEmpty()) {
            // A line that replaces an inserted one is an edit. Each other removed line explains one added line.
            return laterNet.containsLines(net.swapSides())
                    && laterNet.added.size() <= laterNet.removed.size() - net.added.size();
        }
        return laterNet.containsLines(net.swapSides())
                || (net.containsLines(laterNet.swapSides())
                        && !laterNet.added.isEmpty()
                        && laterNet.removed.isEmpty() == net.added.isEmpty());
    }

    /** Returns whether this hunk only reorders its lines. */
    boolean isNeutral() {
        return added.equals(removed);
    }

    /** Returns whether {@code later} takes back lines of this hunk, and makes no other edit. */
    boolean isPartlyUndoneBy(Hunk later) {
        return cancelLines().containsLines(later.cancelLines().swapSides());
    }

    /** Returns whether this hunk and {@code other} both add one line, or both remove one. */
    boolean sharesLineWith(Hunk other) {
        Hunk net = cancelLines();
        return !Collections.disjoint(net.added, other.added) || !Collections.disjoint(net.removed, other.removed);
    }

    /** Returns the lines of {@code later}, a diff that starts at this hunk's result, that take back lines of this hunk. */
    Hunk findInverse(List<Hunk> later) {
        Hunk net = cancelLines();
        Hunk laterNet = combineHunks(listTouchingHunks(later)).cancelLines();
        return withLines(
                Multisets.intersection(laterNet.added, net.removed),
                Multisets.intersection(laterNet.removed, net.added));
    }

    private List<Hunk> listTouchingHunks(List<Hunk> later) {
        return later.stream()
                .filter(hunk -> hunk.oldRange.touchesRange(newRange))
                .toList();
    }

    private Hunk combineHunks(List<Hunk> hunks) {
        Hunk combined = new Hunk(newRange, newRange);
        for (Hunk hunk : hunks) {
            combined.added.addAll(hunk.added);
            combined.removed.addAll(hunk.removed);
        }
        return combined;
    }

    /** Omits the lines that both sides have. */
    private Hunk cancelLines() {
        return withLines(Multisets.difference(added, removed), Multisets.difference(removed, added));
    }

    private Hunk swapSides() {
        return new Hunk(newRange, oldRange, removed, added, null);
    }

    private Hunk withLines(Multiset<Integer> newAdded, Multiset<Integer> newRemoved) {
        return new Hunk(oldRange, newRange, HashMultiset.create(newAdded), HashMultiset.create(newRemoved), null);
    }
}
