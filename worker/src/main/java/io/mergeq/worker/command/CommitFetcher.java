package io.mergeq.worker.command;

import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.loop.Backoff;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the commits of builds, and retries with backoff while the remote is unavailable. */
final class CommitFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitFetcher.class);
    private static final long INITIAL_BACKOFF_MS = 250;
    private static final long MAX_BACKOFF_MS = 15_000;

    private final Mirror mirror;
    private final Executor threads;
    private final RandomGenerator random;
    private final Duration retryTimeout;

    /** Creates a fetcher. A fetch runs on {@code threads} and outlives a cancelled build, as the next one needs it too. */
    CommitFetcher(Mirror mirror, Executor threads, RandomGenerator random, Duration retryTimeout) {
        this.mirror = mirror;
        this.threads = threads;
        this.random = random;
        this.retryTimeout = retryTimeout;
    }

    /**
     * Blocks until the commits of {@code request} are in the mirror, a stop is requested or {@code retryTimeout} has
     * passed. Returns the latest error in the last case.
     */
    Optional<String> fetchCommits(BuildRequest request, BuildControl control) throws IOException, InterruptedException {
        List<String> commits =
                ChangeApplier.listRequiredCommits(Objects.requireNonNull(request.mainlineCommit()), request.changes());
        return retryFetch(request, control, () -> awaitFetch(request, commits, control));
    }

    /** One attempt to read from a remote. */
    interface Attempt {
        /** Returns the error if the remote was unavailable. */
        Optional<String> tryFetch() throws IOException, InterruptedException;
    }

    /** Repeats {@code attempt} under the rules of {@link #fetchCommits}. */
    Optional<String> retryFetch(BuildRequest request, BuildControl control, Attempt attempt)
            throws IOException, InterruptedException {
        Deadline deadline = Deadline.after(retryTimeout);
        Backoff backoff = new Backoff(INITIAL_BACKOFF_MS, MAX_BACKOFF_MS);
        for (int attemptIndex = 0; !control.isStopRequested(); attemptIndex++) {
            Optional<String> error = attempt.tryFetch();
            if (error.isEmpty() || deadline.hasPassed()) {
                return error;
            }
            if (attemptIndex == 0) {
                LOGGER.warn("Retrying the fetch of build {}: {}", request.id(), error.get());
            }
            control.awaitStopRequest(Duration.ofMillis(backoff.takeJitteredDelayMs(random)));
        }
        return Optional.empty();
    }

    private Optional<String> awaitFetch(BuildRequest request, List<String> commits, BuildControl control)
            throws InterruptedException {
        CompletableFuture<Optional<String>> error =
                CompletableFuture.supplyAsync(() -> tryFetch(request, commits), threads);
        control.awaitCompletion(error);
        // A task that is still queued does not run once its future is complete.
        error.complete(Optional.empty());
        return error.join();
    }

    private Optional<String> tryFetch(BuildRequest request, List<String> commits) {
        try {
            mirror.fetchCommits(commits);
            mirror.getCloneRefs().fetchRefs(request);
            return Optional.empty();
        } catch (GitException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }
}
