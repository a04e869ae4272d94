package io.mergeq.git;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a mirror after a git command has reported damage. The report may be false and a check reads the whole history,
 * so checks run in the background, and take a bounded share of the time. Thread-safe.
 */
final class RepairScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepairScheduler.class);
    private static final long MAX_WAIT_S = 10;

    /** A check that repairs nothing is not repeated for this multiple of its duration. */
    private static final int CHECK_INTERVAL_FACTOR = 10;

    private final MirrorRepair repair;
    private final AtomicInteger reportCount = new AtomicInteger();
    private volatile boolean checkRequested;
    private volatile long nextCheckNs = System.nanoTime();
    private CompletableFuture<Void> check = CompletableFuture.allOf();
    private CompletableFuture<Void> checkOrTimeout = check;

    private final Lock packCheckLock = new ReentrantLock();
    private long nextPackCheckNs = System.nanoTime();

    RepairScheduler(MirrorRepair repair) {
        this.repair = repair;
    }

    void detectDamage(GitResult result) {
        if (DamageMessages.reportsDamage(result)) {
            requestCheck(result);
        }
    }

    /**
     * Throws if {@code result} reports an error, whatever its exit status. For example, {@code git merge-tree} 2.39
     * merges an unreadable root tree as an empty one, and exits with status 0.
     */
    void rejectErrors(GitResult result) throws GitException {
        if (DamageMessages.reportsError(result)) {
            requestCheck(result);
            throw result.toException();
        }
    }

    int getReportCount() {
        return reportCount.get();
    }

    private void requestCheck(GitResult cause) {
        if (!checkRequested) {
            LOGGER.info("The git mirror may be damaged: {}", cause.toException().getMessage());
        }
        reportCount.incrementAndGet();
        checkRequested = true;
    }

    /** Starts a requested check, and waits until the latest check has ended or has run for {@link #MAX_WAIT_S}. */
    void runRequestedCheck() throws GitException {
        GitTask.awaitResult(startRequestedCheck());
    }

    /** Verifies the packs on the calling thread, unless that was done recently. Concurrent callers wait for the result. */
    void checkPacks() throws IOException {
        packCheckLock.lock();
        try {
            long startNs = System.nanoTime();
            if (startNs - nextPackCheckNs >= 0) {
                repair.repairPacks();
                long endNs = System.nanoTime();
                nextPackCheckNs = endNs + CHECK_INTERVAL_FACTOR * (endNs - startNs);
            }
        } finally {
            packCheckLock.unlock();
        }
    }

    synchronized boolean isCheckRunning() {
        return !check.isDone();
    }

    private synchronized Future<Void> startRequestedCheck() {
        if (checkRequested && check.isDone() && System.nanoTime() - nextCheckNs >= 0) {
            check = CompletableFuture.runAsync(this::runCheck, GitProcess.THREADS);
            checkOrTimeout = check.copy().completeOnTimeout(null, MAX_WAIT_S, TimeUnit.SECONDS);
        }
        // An interrupted caller cancels its copy only.
        return checkOrTimeout.copy();
    }

    private void runCheck() {
        long startNs = System.nanoTime();
        boolean repaired = false;
        try {
            repaired = repair.repairFiles() || repair.repairObjectGraph();
            checkRequested = false;
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("The check of the git mirror failed and will be repeated: {}", e.toString());
        }
        long endNs = System.nanoTime();
        nextCheckNs = repaired ? endNs : endNs + CHECK_INTERVAL_FACTOR * (endNs - startNs);
    }
}
