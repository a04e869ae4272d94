package io.mergeq.worker.command;

import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TestResults;
import io.mergeq.loop.EventLoop;
import io.mergeq.worker.BuildExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Passes the event loop's requests for one build to the thread that runs it, and its early failures back, without blocking the loop. */
final class BuildControl implements BuildExecutor.RunningBuild {
    /** The watchdog's deadline precedes the lease's by this fraction of the remaining lease, as killing takes time. */
    private static final double KILL_MARGIN_FRACTION = 0.05;

    private final EventLoop loop;
    private final Semaphore signals = new Semaphore(0);
    private volatile long killAtNs;
    private volatile boolean cancelled;
    private volatile boolean aborted;
    private volatile List<FailedTest> failedTests = List.of();

    BuildControl(EventLoop loop, long deadlineMs) {
        this.loop = loop;
        extendDeadline(deadlineMs);
    }

    @Override
    public void cancelBuild() {
        cancelled = true;
        signals.release();
    }

    @Override
    public void abortBuild() {
        aborted = true;
        signals.release();
    }

    @Override
    public void extendDeadline(long deadlineMs) {
        // In this order, a pause between the two clock reads can only make the deadline earlier.
        long nowNs = BootClock.SYSTEM.getNowNs();
        long remainingMs = deadlineMs - loop.getNowMs();
        killAtNs = nowNs + TimeUnit.MILLISECONDS.toNanos((long) (remainingMs * (1 - KILL_MARGIN_FRACTION)));
        signals.release();
    }

    @Override
    public List<FailedTest> listFailedTests() {
        return failedTests;
    }

    synchronized void addFailedTests(List<FailedTest> tests) {
        failedTests = TestResults.limitFailedTests(
                Stream.concat(failedTests.stream(), tests.stream()).toList());
    }

    long getKillAtNs() {
        return killAtNs;
    }

    boolean isAborted() {
        return aborted;
    }

    boolean isStopRequested() {
        return cancelled || aborted;
    }

    /** Makes {@link #awaitSignal} return when {@code future} completes. */
    @SuppressWarnings("FutureReturnValueIgnored") // The caller reads the result from the original future.
    void signalOnCompletion(CompletableFuture<?> future) {
        future.whenComplete((value, error) -> signals.release());
    }

    /** Blocks until there has been a request or a completion since the last call, or for {@code timeout}. */
    void awaitSignal(Duration timeout) throws InterruptedException {
        if (signals.tryAcquire(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
            signals.drainPermits();
        }
    }

    /** Blocks until {@code future} completes or a stop is requested, and returns whether no stop was requested. */
    boolean awaitCompletion(CompletableFuture<?> future) throws InterruptedException {
        signalOnCompletion(future);
        while (!future.isDone() && !isStopRequested()) {
            signals.acquire();
        }
        return !isStopRequested();
    }

    /** Blocks for {@code delay}, or until a stop is requested. */
    void awaitStopRequest(Duration delay) throws InterruptedException {
        Deadline deadline = Deadline.after(delay);
        while (!isStopRequested() && !deadline.hasPassed()) {
            awaitSignal(deadline.getRemainingTime().plusMillis(1));
        }
    }
}
