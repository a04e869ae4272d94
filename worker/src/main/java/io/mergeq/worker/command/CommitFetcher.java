package io.mergeq.worker.command;

import io.mergeq.core.model.BuildRequest;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ResourceErrors;
import io.mergeq.loop.Backoff;
import io.mergeq.protocol.session.WorkerProblem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the commits of builds, and retries with backoff while the remote is unavailable. */
final class CommitFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitFetcher.class);
    private static final long INITIAL_BACKOFF_MS = 250;
    private static final long MAX_BACKOFF_MS = 15_000;

    /** A mirror usually lags by less. */
    private static final Duration PROBLEM_DELAY = Duration.ofSeconds(10);

    private static final Duration PROBLEM_RETENTION = Duration.ofMinutes(1);

    /** How long builds wait for a remote that fails, if those of other repositories need the slots. */
    private static final Duration SHARED_RETRY_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final WorkerRepository repository;
    private final UnreachableRemotes outages;
    private final RandomGenerator random;
    private final Duration retryTimeout;
    private final ProblemTracker problems;

    /** Creates a fetcher. A fetch runs on the threads of {@code repository} and outlives a cancelled build, as the next one needs it too. */
    CommitFetcher(
            WorkerRepository repository,
            UnreachableRemotes outages,
            RandomGenerator random,
            Duration retryTimeout,
            ProblemTracker problems) {
        this.repository = repository;
        this.outages = outages;
        this.random = random;
        this.retryTimeout = retryTimeout;
        this.problems = problems;
    }

    /**
     * Blocks until the commits of {@code request} are in the mirror, a stop is requested or {@code retryTimeout} has
     * passed. In the last case, and at once on a full disk or with an {@linkplain UnreachableRemotes unreachable remote}, it returns a clause with the latest error.
     */
    Optional<String> fetchCommits(BuildRequest request, BuildControl control) throws IOException, InterruptedException {
        List<String> commits =
                ChangeApplier.listRequiredCommits(Objects.requireNonNull(request.mainlineCommit()), request.changes());
        Deadline outageDeadline = Deadline.after(SHARED_RETRY_TIMEOUT);
        return retryFetch(
                request, "from the repository", control, () -> awaitFetch(request, commits, outageDeadline, control));
    }

    /** One attempt to read from a remote. */
    interface Attempt {
        /** Returns the error if the remote was unavailable. */
        Optional<String> tryFetch() throws IOException, InterruptedException;
    }

    /** Repeats {@code attempt} under the rules of {@link #fetchCommits}. {@code object} follows "cannot fetch" in the error. */
    Optional<String> retryFetch(BuildRequest request, String object, BuildControl control, Attempt attempt)
            throws IOException, InterruptedException {
        Deadline deadline = Deadline.after(retryTimeout);
        Deadline problemDeadline = Deadline.after(PROBLEM_DELAY);
        String subject =
                request.changes().isEmpty() ? object : object + request.head().id();
        Backoff backoff = new Backoff(INITIAL_BACKOFF_MS, MAX_BACKOFF_MS);
        for (int attemptIndex = 0; !control.isStopRequested(); attemptIndex++) {
            Optional<String> error = attempt.tryFetch().map(cause -> "cannot fetch " + object + ": " + cause);
            if (error.isEmpty()) {
                if (!control.isStopRequested()) {
                    problems.clearProblem(WorkerProblem.Kind.CANNOT_FETCH, subject);
                }
                return error;
            }
            if (ResourceErrors.namesFullDisk(error.get()) || findOutage(request).isPresent()) {
                return error;
            }
            boolean hasTimedOut = deadline.hasPassed();
            if (hasTimedOut || problemDeadline.hasPassed()) {
                problems.recordProblem(
                        WorkerProblem.Kind.CANNOT_FETCH,
                        subject,
                        describeProblem(request.source().repository(), error.get()),
                        PROBLEM_RETENTION);
            }
            if (hasTimedOut) {
                return error;
            }
            if (attemptIndex == 0) {
                LOGGER.warn("Retrying the fetch of build {}: {}", request.id(), error.get());
            }
            control.awaitStopRequest(Duration.ofMillis(backoff.takeJitteredDelayMs(random)));
        }
        return Optional.empty();
    }

    /** Every user sees a worker's problems, so they hold no {@code error} of a further {@code repository}. */
    static String describeProblem(String repository, String error) {
        return repository.isEmpty()
                ? error
                : "cannot fetch for the queue of a further repository; the worker's log and the builds' logs have the error";
    }

    private Optional<String> findOutage(BuildRequest request) {
        return outages.findError(request.source().repository());
    }

    private Optional<String> awaitFetch(
            BuildRequest request, List<String> commits, Deadline outageDeadline, BuildControl control)
            throws InterruptedException {
        CompletableFuture<Optional<String>> error = CompletableFuture.supplyAsync(
                () -> tryFetch(request, commits, outageDeadline), repository.fetchThreads());
        control.signalOnCompletion(error);
        // Fetches wait for each other, so each would otherwise take the whole timeout of a remote that hangs.
        while (!error.isDone()
                && !control.isStopRequested()
                && findOutage(request).isEmpty()) {
            control.awaitSignal(POLL_INTERVAL);
        }
        // A task that is still queued does not run once its future is complete.
        error.complete(
                control.isStopRequested()
                        ? Optional.empty()
                        : findOutage(request).or(() -> Optional.of("the remote has failed")));
        return error.join();
    }

    private Optional<String> tryFetch(BuildRequest request, List<String> commits, Deadline outageDeadline) {
        try {
            repository.remoteCheck().checkRemote();
            repository.mirror().getCloneRefs().fetchCommitsAndRefs(request, commits);
            return Optional.empty();
        } catch (GitException e) {
            String message = String.valueOf(e.getMessage());
            if (request.source().access().sharesWorkers()
                    && outageDeadline.hasPassed()
                    && !Mirror.MISSING_COMMIT_ERROR.matcher(message).find()
                    && !ResourceErrors.namesFullDisk(message)) {
                outages.recordOutage(request.source().repository(), repository, message);
            }
            return Optional.of(
                    Mirror.MISSING_COMMIT_ERROR.matcher(message).find()
                            ? "it lacks a commit, so if build.repository_url names a mirror, check its replication: "
                                    + message
                            : message);
        }
    }
}
