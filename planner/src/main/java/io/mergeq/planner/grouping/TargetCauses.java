package io.mergeq.planner.grouping;

import io.mergeq.planner.grouping.FailureCause.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Lists every cause that explains a failure on one target, and that no pass of that target has ruled out. */
final class TargetCauses {
    static final double UNKNOWN_CAUSE_ODDS = 1e-5;

    /** The number of targets among which the defect of a change that affects every target is assumed to lie. */
    private static final int WILDCARD_TARGET_COUNT = 100;

    /** The factor of the odds of a pair that has passed on another target, or in a build that is no longer kept. */
    private static final double TESTED_PAIR_SHARE = 0.1;

    private static final int PASS_WORD_COUNT = 4;

    /** Bounds the pairs on a target with a long queue. The nearest partners are kept. */
    private static final int MAX_PAIR_COUNT = 40_000;

    /** The odds of a prerequisite halve with each change between the two, down to this share of the rate. */
    private static final double MIN_PREREQUISITE_SHARE = 1 / 30.0;

    /** Which failures and which passes contain one change. */
    private static final class Entry {
        final ModeledChange change;
        final long[] passMasks = new long[PASS_WORD_COUNT];
        long failureMask;
        int passCount;
        long lastPassAtMs = Long.MIN_VALUE;

        Entry(ModeledChange change) {
            this.change = change;
        }

        /** Returns whether a pass contains this change, and contains {@code other} exactly if {@code isPresent}. */
        boolean hasPassWith(Entry other, boolean isPresent) {
            for (int word = 0; word < PASS_WORD_COUNT; word++) {
                if ((passMasks[word] & (isPresent ? other.passMasks[word] : ~other.passMasks[word])) != 0) {
                    return true;
                }
            }
            return false;
        }
    }

    private final ChangeModel model;
    private final ModeledTarget target;
    private final List<ModeledBuild> failures;
    private final List<FailureCause> causes = new ArrayList<>();

    /** The latest change is first. */
    private final List<Entry> entries = new ArrayList<>();

    private TargetCauses(ChangeModel model, ModeledTarget target, List<ModeledBuild> failures) {
        this.model = model;
        this.target = target;
        this.failures = failures;
    }

    static List<FailureCause> listCauses(ChangeModel model, ModeledTarget target, List<ModeledBuild> failures) {
        TargetCauses lister = new TargetCauses(model, target, failures);
        lister.collectEntries();
        lister.markPasses();
        for (int index = 0; index < lister.entries.size(); index++) {
            if (lister.entries.get(index).failureMask != 0) {
                lister.addOwnCauses(lister.entries.get(index));
                lister.addPairCauses(index);
            }
        }
        return lister.causes;
    }

    /** Keeps the changes that are concurrent with a suspect, or lie between two. */
    private void collectEntries() {
        target.history.forEach(change -> entries.add(new Entry(change)));
        model.wildcard.history.forEach(change -> entries.add(new Entry(change)));
        entries.sort(Comparator.comparingLong(entry -> -entry.change.ordinal));
        for (int bit = 0; bit < failures.size(); bit++) {
            long mark = model.createMark();
            ModeledBuild failure = failures.get(bit);
            failure.markTree(mark);
            for (Entry entry : entries) {
                entry.failureMask |= failure.containsMarked(entry.change, mark) ? 1L << bit : 0;
            }
        }
        int index = entries.size() - 1;
        while (index >= 0
                && (entries.get(index).failureMask == 0
                        || entries.get(index).change.isLanded())) {
            index--;
        }
        int end = index + 1;
        while (index >= 0
                && end < entries.size()
                && model.areConcurrent(entries.get(index).change, entries.get(end).change)) {
            end++;
        }
        entries.subList(end, entries.size()).clear();
    }

    private void markPasses() {
        List<ModeledBuild> passes = new ArrayList<>(model.wildcard.passes);
        passes.addAll(target.passes);
        for (int bit = 0; !entries.isEmpty() && bit < Math.min(PASS_WORD_COUNT * Long.SIZE, passes.size()); bit++) {
            ModeledBuild pass = passes.get(passes.size() - 1 - bit);
            long mark = model.createMark();
            pass.markTree(mark);
            for (Entry entry : entries) {
                if (pass.containsMarked(entry.change, mark)) {
                    entry.passMasks[bit / Long.SIZE] |= 1L << bit;
                    entry.passCount++;
                    entry.lastPassAtMs = Math.max(entry.lastPassAtMs, pass.fundedAtMs);
                }
            }
        }
    }

    private void addOwnCauses(Entry entry) {
        ModeledChange change = entry.change;
        if (change.isLanded()) {
            return;
        }
        double share = getTargetShare(change);
        if (entry.passCount == 0 && !change.isCleared[change.findIndex(target)]) {
            causes.add(new FailureCause(Kind.DEFECT, change, null, change.defectPrior * share, entry.failureMask));
        }
        int resultCount = Long.bitCount(entry.failureMask) + entry.passCount;
        causes.add(new FailureCause(
                Kind.INTERMITTENT,
                change,
                null,
                Math.scalb(model.parameters.intermittentRate * share, -resultCount),
                entry.failureMask));
        long laterMask = 0;
        for (int bit = 0; bit < failures.size(); bit++) {
            ModeledBuild failure = failures.get(bit);
            laterMask |= failure.fundedAtMs > entry.lastPassAtMs
                            && change.failureCount > 0
                            && failure.members.contains(change)
                    ? 1L << bit
                    : 0;
        }
        if ((laterMask & entry.failureMask) != 0) {
            causes.add(new FailureCause(
                    Kind.UNKNOWN, change, null, UNKNOWN_CAUSE_ODDS * share, laterMask & entry.failureMask));
        }
    }

    private void addPairCauses(int index) {
        Entry entry = entries.get(index);
        ModeledChange change = entry.change;
        double prerequisiteRate = model.rates.getPrerequisiteRate() * getTargetShare(change);
        double prerequisiteOdds = prerequisiteRate / 2;
        double conflictOdds = change.conflictPrior / Math.max(1, change.initialPartnerCount);
        long mark = model.createMark();
        for (ChangePair pair : change.pairs) {
            pair.earlier.visitMark = pair.isTested ? 0 : mark;
        }
        int end = Math.min(entries.size(), index + 1 + MAX_PAIR_COUNT / entries.size() * 2);
        for (int otherIndex = index + 1; otherIndex < end; otherIndex++) {
            Entry other = entries.get(otherIndex);
            if (!model.areConcurrent(change, other.change)) {
                break;
            } else if (change.isLanded() && other.change.isLanded()) {
                continue;
            }
            long conflictMask = entry.failureMask & other.failureMask;
            if (conflictMask != 0 && !entry.hasPassWith(other, true)) {
                double share = Math.sqrt(Math.max(getTargetShare(change), getTargetShare(other.change)));
                share *= change.isUndecided() && other.change.visitMark != mark ? TESTED_PAIR_SHARE : 1;
                causes.add(new FailureCause(Kind.CONFLICT, change, other.change, conflictOdds * share, conflictMask));
            }
            long absenceMask = entry.failureMask & ~other.failureMask;
            if (absenceMask != 0 && !change.isLanded() && !entry.hasPassWith(other, false)) {
                causes.add(new FailureCause(Kind.PREREQUISITE, change, other.change, prerequisiteOdds, absenceMask));
            }
            prerequisiteOdds = Math.max(prerequisiteOdds / 2, prerequisiteRate * MIN_PREREQUISITE_SHARE);
        }
    }

    private static double getTargetShare(ModeledChange change) {
        return 1.0 / (change.spec.affectsAllTargets() ? WILDCARD_TARGET_COUNT : change.targets.length);
    }
}
