package io.mergeq.coordinator.control;

import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.queue.VerdictRules;
import java.util.concurrent.CompletableFuture;

/**
 * Whether a replica may answer from its state. It may not after its replay, or after a landing whose result can differ in
 * release 0.3, until the {@link DivergenceDetector} has found a later digest on a majority of the voters. Confined to the state
 * thread, except for {@link #isVerified} and {@link #holdResult}.
 */
final class StateVerification {
    private volatile CompletableFuture<Void> verified = CompletableFuture.allOf();
    private boolean replaying;
    private boolean hasAmbiguousEntry;
    private long appliedIndex;
    private long minDigestIndex;

    void startReplay() {
        replaying = true;
        requireDigest();
    }

    /** Older releases have a digest only every 30 s, so beside them only an ambiguous entry delays the start. */
    void finishReplay(int rulesVersion) {
        if (replaying) {
            replaying = false;
            minDigestIndex = appliedIndex;
            if (rulesVersion < RulesVersion.V4 && !hasAmbiguousEntry) {
                verified.complete(null);
            }
        }
    }

    void startEntry(long index) {
        appliedIndex = index;
    }

    /**
     * Under rules version 2, release 0.3 also evaluates dependents of a landed change that only its own index lists. That rarely
     * has an effect.
     */
    void observeEvent(QueueEvent event, QueueView queue) {
        if (queue.getRulesVersion() == RulesVersion.V2
                && event instanceof QueueEvent.ChangeResolved resolved
                && resolved.outcome().isLanded()
                && queue.getPendingAndHeldChanges().stream()
                        .anyMatch(change -> VerdictRules.awaitsEvaluation(change, queue)
                                && !change.getSpec()
                                        .getSharedTargets(resolved.outcome().spec())
                                        .isEmpty())) {
            hasAmbiguousEntry = true;
            requireDigest();
        }
    }

    /** Returns whether an agreement on the digest of entry {@code index} would verify the state. */
    boolean awaitsDigest(long index) {
        return !isVerified() && !replaying && index >= minDigestIndex;
    }

    boolean awaitsDigest() {
        return awaitsDigest(Long.MAX_VALUE);
    }

    void recordAgreement(long index) {
        if (awaitsDigest(index)) {
            verified.complete(null);
        }
    }

    boolean isVerified() {
        return verified.isDone();
    }

    /** Returns a future that completes with {@code result}, at once if the state is verified, or later on the state thread. */
    <T> CompletableFuture<T> holdResult(T result) {
        return verified.thenApply(unused -> result);
    }

    private void requireDigest() {
        minDigestIndex = appliedIndex;
        if (isVerified()) {
            verified = new CompletableFuture<>();
        }
    }
}
