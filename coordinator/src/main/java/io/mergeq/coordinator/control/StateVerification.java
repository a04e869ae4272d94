package io.mergeq.coordinator.control;

import io.mergeq.core.model.RulesVersion;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * Whether a replica may answer from its state. After its replay, it may not until the rules version is writable and the {@link
 * DivergenceDetector} has found a later digest on a majority of the voters. Confined to the state thread, except for {@link
 * #isVerified} and {@link #holdResult}.
 */
final class StateVerification {
    private final IntSupplier rulesVersion;
    private volatile CompletableFuture<Void> verified = CompletableFuture.allOf();
    private boolean replaying;

    private long appliedIndex;
    private long minDigestIndex;

    StateVerification(IntSupplier rulesVersion) {
        this.rulesVersion = rulesVersion;
    }

    void startReplay() {
        replaying = true;
        verified = new CompletableFuture<>();
    }

    void finishReplay() {
        if (replaying) {
            replaying = false;
            minDigestIndex = appliedIndex;
        }
    }

    /** A landing under rules version 2 can differ in release 0.3, so the digest must follow every entry of an earlier release. */
    void startEntry(long index) {
        appliedIndex = index;
        if (!isWritable()) {
            minDigestIndex = index;
        }
    }

    /** Returns whether an agreement on the digest of entry {@code index} would verify the state. */
    boolean awaitsDigest(long index) {
        return !isVerified() && !replaying && isWritable() && index >= minDigestIndex;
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

    private boolean isWritable() {
        return rulesVersion.getAsInt() >= RulesVersion.MIN_WRITABLE;
    }
}
