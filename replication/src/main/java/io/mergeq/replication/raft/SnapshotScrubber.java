package io.mergeq.replication.raft;

import io.mergeq.replication.OpenFileLimit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Reads the whole latest snapshot in the background: after a start, when a peer begins to download it, and every hour. */
final class SnapshotScrubber {
    static final Duration INTERVAL = Duration.ofHours(1);

    private final Path snapshotsDirectory;
    private final SnapshotDirectory.ContentVerifier verifier;
    private final Consumer<Throwable> damageHandler;
    private final AtomicBoolean requested = new AtomicBoolean();

    SnapshotScrubber(
            Path snapshotsDirectory, SnapshotDirectory.ContentVerifier verifier, Consumer<Throwable> damageHandler) {
        this.verifier = verifier;
        this.snapshotsDirectory = snapshotsDirectory;
        this.damageHandler = damageHandler;
    }

    void requestVerification() {
        requested.set(true);
    }

    void runRequestedVerification() throws IOException {
        if (!requested.getAndSet(false)) {
            return;
        }
        Optional<Path> root = SnapshotDirectory.findLatestRoot(snapshotsDirectory);
        try {
            if (root.isPresent()) {
                SnapshotDirectory.open(root.get()).verifyManifest(verifier);
            }
        } catch (IOException | RuntimeException e) {
            // A newer snapshot deletes this one, and closing the node interrupts the read.
            if (!Thread.currentThread().isInterrupted()
                    && !OpenFileLimit.isCauseOf(e)
                    && root.equals(SnapshotDirectory.findLatestRoot(snapshotsDirectory))) {
                damageHandler.accept(e);
            }
        }
    }
}
