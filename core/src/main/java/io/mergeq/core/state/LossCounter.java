package io.mergeq.core.state;

/** Counts lost builds that did not overlap, because one incident loses all builds that run. */
public final class LossCounter {
    private int incidentCount;
    private long endMs = Long.MIN_VALUE;

    /** Adds {@code loss}, which has completed after the earlier ones. */
    public void addLoss(Build loss) {
        if (loss.getSpec().fundedAtMs() >= endMs) {
            incidentCount++;
            endMs = loss.getSpec().fundedAtMs() + loss.getRecord().getDurationMs();
        }
    }

    public int getIncidentCount() {
        return incidentCount;
    }
}
