package io.mergeq.git.targets;

import com.google.common.base.Ticker;
import io.mergeq.git.Mirror;
import io.mergeq.sandbox.FileTrees;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One checkout for each concurrent run of a target command. They are reused, so that only the files that differ are rewritten. Thread-safe. */
final class CheckoutPool {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    private final Mirror mirror;
    private final Sandbox sandbox;
    private final Path directory;
    private final Ticker ticker;

    /** The most recently used is last, and is taken first. */
    private final Deque<IdleCheckout> idleCheckouts = new ArrayDeque<>();

    private int createdCount;

    private record IdleCheckout(TreeCheckout checkout, long sinceNs) {}

    CheckoutPool(Mirror mirror, Sandbox sandbox, Path directory, Ticker ticker) {
        this.mirror = mirror;
        this.sandbox = sandbox;
        this.directory = directory;
        this.ticker = ticker;
    }

    /** Returns the path at which a sandbox shows any checkout, because tools store that path in their caches. */
    Path createMountPoint() throws IOException {
        return Files.createDirectories(directory.resolve("checkout"));
    }

    /** The caller must release the result. The first call deletes what an earlier process has left. */
    synchronized TreeCheckout acquireCheckout() throws IOException, InterruptedException {
        if (!idleCheckouts.isEmpty()) {
            return idleCheckouts.removeLast().checkout();
        }
        if (createdCount == 0) {
            FileTrees.deletePaths(directory);
        }
        return new TreeCheckout(mirror, sandbox, directory.resolve(Integer.toString(createdCount++)));
    }

    synchronized void releaseCheckout(TreeCheckout checkout) {
        idleCheckouts.addLast(new IdleCheckout(checkout, ticker.read()));
    }

    /** Deletes the checkouts that a burst has left, and keeps one. */
    void deleteIdleCheckouts() throws IOException, InterruptedException {
        for (TreeCheckout checkout = takeExpiredCheckout(); checkout != null; checkout = takeExpiredCheckout()) {
            checkout.deleteFiles();
        }
    }

    private synchronized @Nullable TreeCheckout takeExpiredCheckout() {
        return idleCheckouts.size() > 1
                        && ticker.read() - idleCheckouts.getFirst().sinceNs() > IDLE_TIMEOUT.toNanos()
                ? idleCheckouts.removeFirst().checkout()
                : null;
    }
}
