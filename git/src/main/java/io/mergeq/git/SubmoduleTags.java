package io.mergeq.git;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Updates the tags of one submodule for builds whose commit is mirrored, and which therefore need no server. Thread-safe. */
final class SubmoduleTags {
    private static final Logger LOGGER = LoggerFactory.getLogger(SubmoduleTags.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Applies instead while the latest update has failed. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(1);

    private final String url;
    private final GitTask<?> update;

    /** The latest update, if it failed or exceeded its timeout. No build waits for it. */
    private volatile @Nullable Future<?> overdueUpdate;

    SubmoduleTags(String url, GitTask<?> update) {
        this.url = url;
        this.update = update;
    }

    void refreshTags() throws GitException {
        Future<?> previous = overdueUpdate;
        if (previous != null && !previous.isDone()) {
            return;
        }
        Duration timeout = previous == null || hasSucceeded(previous, Duration.ZERO) ? TIMEOUT : RETRY_TIMEOUT;
        Future<?> current = GitProcess.THREADS.submit(update::run);
        overdueUpdate = hasSucceeded(current, timeout) ? null : current;
    }

    private boolean hasSucceeded(Future<?> future, Duration timeout) throws GitException {
        try {
            future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            return true;
        } catch (ExecutionException | TimeoutException e) {
            LOGGER.warn("Using the earlier tags of the submodule {}: {}", Git.redactCredentials(url), e.toString());
            return false;
        } catch (InterruptedException e) {
            throw GitException.forInterrupt();
        }
    }
}
