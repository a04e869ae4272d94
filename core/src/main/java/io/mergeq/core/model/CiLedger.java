package io.mergeq.core.model;

import java.util.List;

/**
 * What one queue knows about its branches on the team's CI.
 *
 * @param pushCount the {@link CiBranch#pushNumber} of the latest recorded branches
 * @param confirmedPushNumber the number of the latest push that is known to have taken effect
 * @param checks the configured checks that a leader last recorded
 * @param hasOutage whether no branch can be pushed, so that no run is funded
 * @param refutations the assumptions about the CI that must release no further slot
 */
public record CiLedger(
        Adoption adoption,
        long pushCount,
        long confirmedPushNumber,
        CiChecks checks,
        boolean hasOutage,
        List<CiRefutation> refutations) {
    public static final CiLedger INITIAL = new CiLedger(Adoption.PENDING, 0, 0, CiChecks.NONE, false);

    /** Whether the branches that existed before this epoch have been charged. No branch is recorded until then. */
    public enum Adoption {
        /** The queue did not use the CI when the epoch began. */
        PENDING,
        /** Lost entries may have started runs, so no queue funds anything. */
        BLOCKING,
        DONE
    }

    public CiLedger {
        refutations = List.copyOf(refutations);
    }

    public CiLedger(Adoption adoption, long pushCount, long confirmedPushNumber, CiChecks checks, boolean hasOutage) {
        this(adoption, pushCount, confirmedPushNumber, checks, hasOutage, List.of());
    }

    public CiLedger withRefutations(List<CiRefutation> newRefutations) {
        return new CiLedger(adoption, pushCount, confirmedPushNumber, checks, hasOutage, newRefutations);
    }

    public CiLedger withAdoption(Adoption newAdoption) {
        return new CiLedger(newAdoption, pushCount, confirmedPushNumber, checks, hasOutage, refutations);
    }

    public CiLedger withChecks(CiChecks newChecks) {
        return new CiLedger(adoption, pushCount, confirmedPushNumber, newChecks, hasOutage, refutations);
    }

    public CiLedger withPushes(long newPushCount, long newConfirmedPushNumber) {
        return new CiLedger(adoption, newPushCount, newConfirmedPushNumber, checks, hasOutage, refutations);
    }

    public CiLedger withOutage(boolean newHasOutage) {
        return new CiLedger(adoption, pushCount, confirmedPushNumber, checks, newHasOutage, refutations);
    }
}
