package io.mergeq.worker.command;

import io.mergeq.git.Git;
import io.mergeq.git.RemoteQuery;
import io.mergeq.loop.Backoff;
import io.mergeq.protocol.session.WorkerProblem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The repositories whose builds this worker refuses, so that they do not wait for a remote in slots that other repositories need.
 * Each is probed outside any slot until it answers. Thread-safe.
 */
final class UnreachableRemotes {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnreachableRemotes.class);
    private static final long INITIAL_BACKOFF_MS = 2_000;
    private static final long MAX_BACKOFF_MS = 60_000;

    /** Only a build brings a corrected credential, so the worker accepts one again after this time. */
    private static final Duration MAX_REFUSAL_DURATION = Duration.ofMinutes(5);

    private final Map<String, String> errorsByRepository = new ConcurrentSkipListMap<>();
    private final Executor threads;

    UnreachableRemotes(Executor threads) {
        this.threads = threads;
    }

    /** Refuses the builds of {@code repository} until the remote of {@code copy} answers. */
    void recordOutage(String repository, WorkerRepository copy, String error) {
        if (errorsByRepository.putIfAbsent(repository, error) == null) {
            LOGGER.warn("Refusing the builds of {} until it answers: {}", Git.redactCredentials(copy.url()), error);
            threads.execute(() -> {
                try {
                    awaitRemote(copy);
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                } finally {
                    errorsByRepository.remove(repository);
                }
            });
        }
    }

    Optional<String> findError(String repository) {
        return Optional.ofNullable(errorsByRepository.get(repository));
    }

    List<String> listRepositories() {
        return List.copyOf(errorsByRepository.keySet());
    }

    Optional<WorkerProblem> findProblem() {
        return errorsByRepository.entrySet().stream()
                .findFirst()
                .map(entry -> new WorkerProblem(
                        WorkerProblem.Kind.CANNOT_FETCH,
                        BuildRunner.truncateMessage(CommitFetcher.describeProblem(
                                entry.getKey(), "cannot fetch from the repository: " + entry.getValue()))));
    }

    /** Uses a temporary mirror, because the worker may delete that of {@code copy} meanwhile. */
    private static void awaitRemote(WorkerRepository copy) throws InterruptedException {
        Deadline deadline = Deadline.after(MAX_REFUSAL_DURATION);
        Backoff backoff = new Backoff(INITIAL_BACKOFF_MS, MAX_BACKOFF_MS);
        while (!deadline.hasPassed()) {
            Thread.sleep(backoff.takeJitteredDelayMs(ThreadLocalRandom.current()));
            try {
                copy.remoteCheck().checkRemote();
                RemoteQuery.queryRemote(copy.url(), mirror -> mirror.listRemoteRefs("HEAD"));
                return;
            } catch (IOException e) {
                LOGGER.debug("The remote still fails: {}", e.getMessage());
            }
        }
    }
}
