package io.mergeq.planner.inference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What passed builds have shown about one change on one target. */
final class TargetEntry {
    final ChangeBelief change;
    final TargetState target;

    /** The evidence for each test that has no entry in {@link #evidenceByFailedTest}. */
    final PassEvidence evidence;

    final PrerequisiteCandidates prerequisites;

    // What the builds before a hold add to the prior odds.
    double retainedDefectOdds;
    double retainedIntermittentOdds;

    /** The evidence for each test that has failed in a build in which the other tests of the target passed. */
    private Map<String, PassEvidence> evidenceByFailedTest = Map.of();

    /** This entry's part of {@link ChangeBelief#untestedPairWeight}. */
    private double untestedPairWeight;

    /** Creates an entry of {@code target}, which may conflict with the preceding {@code maxPartnerCount} others. */
    TargetEntry(ChangeBelief change, TargetState target, int maxPartnerCount) {
        this.change = change;
        this.target = target;
        int aheadCount = target.countAhead(change);
        int count = Math.min(maxPartnerCount, aheadCount);
        ChangeBelief[] untestedPartners = new ChangeBelief[count];
        for (int index = 0; index < count; index++) {
            ChangeBelief partner = target.entries.get(aheadCount - count + index).change;
            untestedPartners[index] = partner;
            untestedPairWeight += change.getPairWeight(partner);
        }
        change.untestedPairWeight += untestedPairWeight;
        this.evidence = new PassEvidence(0, untestedPartners);
        this.prerequisites = new PrerequisiteCandidates(this, untestedPartners);
    }

    PassEvidence getEvidence(String test) {
        return evidenceByFailedTest.getOrDefault(test, evidence);
    }

    double getDefectOdds(FailureGroup group) {
        return group.getCauseShare() * change.defectPrior / change.targetCount
                + (isRetainedFor(group) ? retainedDefectOdds : 0);
    }

    double getIntermittentOdds(FailureGroup group) {
        return group.getCauseShare() * change.intermittentPrior / change.targetCount
                + (isRetainedFor(group) ? retainedIntermittentOdds : 0);
    }

    void addPartner(ChangeBelief partner) {
        evidence.addPartner(partner);
        evidenceByFailedTest.values().forEach(other -> other.addPartner(partner));
        untestedPairWeight += change.getPairWeight(partner);
        change.untestedPairWeight += change.getPairWeight(partner);
    }

    /** Records that all tests of the target but {@code failedTests} have passed on {@code tree}, and returns the work. */
    long observePass(BuildTree tree, List<String> failedTests) {
        long workCount = evidence.untestedPartners.length;
        if (!failedTests.isEmpty() && evidenceByFailedTest.isEmpty()) {
            evidenceByFailedTest = new HashMap<>(4);
        }
        for (String test : failedTests) {
            evidenceByFailedTest.computeIfAbsent(
                    test, unused -> new PassEvidence(evidence.passCount, evidence.untestedPartners));
        }
        for (Map.Entry<String, PassEvidence> other : evidenceByFailedTest.entrySet()) {
            if (!failedTests.contains(other.getKey())) {
                workCount += 1 + other.getValue().untestedPartners.length;
                other.getValue().observePass(tree);
            }
        }
        evidence.observePass(tree);
        if (evidence.passCount == 1) {
            change.untestedTargetCount--;
            change.markStale();
        }
        double remainingWeight = 0;
        for (ChangeBelief partner : evidence.untestedPartners) {
            // A conflict with a partner that will not land is harmless, but may still explain a failure.
            remainingWeight += change.getPairWeight(partner) * partner.getPresenceProbability();
        }
        if (remainingWeight != untestedPairWeight) {
            change.untestedPairWeight += remainingWeight - untestedPairWeight;
            untestedPairWeight = remainingWeight;
            change.markStale();
        }
        return workCount;
    }

    private boolean isRetainedFor(FailureGroup group) {
        return change.retainedEvidence != null && change.retainedEvidence.test.equals(group.test);
    }
}
