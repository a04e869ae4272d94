package io.mergeq.codehost.github;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WriteLimitTest {
    private static final Duration WINDOW = Duration.ofSeconds(5);

    private final AtomicLong nowNs = new AtomicLong();
    private final List<Thread> threads = new ArrayList<>();
    private final WriteLimit limit = new WriteLimit(1, WINDOW, new Ticker() {
        @Override
        public long read() {
            return nowNs.get();
        }
    });

    @AfterEach
    void interruptThreads() {
        threads.forEach(Thread::interrupt);
    }

    @Test
    void nextWriteOfAPullRequestPrecedesTheFirstOfALaterOne() throws Exception {
        limit.acquirePermit(9);
        Future<?> status = startWrite(1);
        Future<?> comment = startWrite(9);

        advanceWindow();

        comment.get();
        assertThat(status).isNotDone();
    }

    @Test
    void deferredWriteKeepsItsPriority() throws Exception {
        limit.acquirePermit(9);
        Future<?> first = startWrite(8);
        Future<?> second = startWrite(7);
        assertDeferred(startWrite(6));
        advanceWindow();
        first.get();
        Future<?> later = startWrite(1);

        Future<?> repeated = startWrite(6);

        assertDeferred(later);
        advanceWindow();
        second.get();
        assertThat(repeated).isNotDone();
    }

    @Test
    void pullRequestLosesItsPriorityAfterAWindowWithoutWrites() throws Exception {
        limit.acquirePermit(1);
        advanceWindow();
        limit.acquirePermit(2);
        Future<?> other = startWrite(3);
        Future<?> repeated = startWrite(1);

        advanceWindow();

        other.get();
        assertThat(repeated).isNotDone();
    }

    @Test
    void writeIsDeferredAfterTwoWindows() throws Exception {
        limit.acquirePermit(1);
        Future<?> first = startWrite(2);
        Future<?> second = startWrite(3);

        nowNs.addAndGet(3 * WINDOW.toNanos());

        first.get();
        assertDeferred(second);
    }

    /** Returns once the write waits or has ended. */
    private Future<?> startWrite(long number) {
        FutureTask<?> write = new FutureTask<>(() -> limit.acquirePermit(number), true);
        Thread thread = new Thread(write);
        threads.add(thread);
        thread.start();
        while (!write.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        return write;
    }

    private void advanceWindow() {
        nowNs.addAndGet(WINDOW.toNanos() + 1);
    }

    private static void assertDeferred(Future<?> write) {
        assertThatThrownBy(write::get).isInstanceOf(ExecutionException.class).hasMessageContaining("is deferred");
    }
}
