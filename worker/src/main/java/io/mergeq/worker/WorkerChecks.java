package io.mergeq.worker;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.config.ConfigException;
import io.mergeq.config.WorkerConfig;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.PushAccessCheck;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a worker or a CI job verifies before it accepts a build. */
public final class WorkerChecks {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerChecks.class);

    /** The cluster's other repositories need the worker even if the remote of its own does not answer. */
    private static final Duration REMOTE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private WorkerChecks() {}

    /**
     * Throws unless a job can build, and returns the result of {@link #verifyReadOnlyAccess}. It precedes the claim, so that another run of
     * the job can still use the ticket.
     */
    public static boolean checkJob(WorkerConfig config) throws IOException {
        config.build().ifPresent(build -> Sandbox.open(build.sandbox(), config.dataDirectory()));
        return verifyReadOnlyAccess(config);
    }

    /** Throws if the worker can push to the cluster's own repository. It returns false if the remote has not answered in time. */
    static boolean verifyReadOnlyAccess(WorkerConfig config) throws IOException {
        return config.build().isEmpty()
                || verifyReadOnlyAccess(
                        config.build().get().repositoryUrl(), !config.hasOnlyLocalCoordinators(), REMOTE_TIMEOUT);
    }

    static boolean verifyReadOnlyAccess(String url, boolean checksAccount, Duration timeout) throws IOException {
        FutureTask<Boolean> check = new FutureTask<>(() -> {
            refusePushCredential(url, checksAccount, timeout);
            return true;
        });
        Thread thread = new Thread(check, "mergeq-push-check");
        thread.setDaemon(true);
        thread.start();
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(check, timeout));
        } catch (TimeoutException e) {
            check.cancel(true);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof ApiException)) {
                Throwable cause = Objects.requireNonNull(e.getCause());
                Throwables.throwIfUnchecked(cause);
                throw new IOException(cause);
            }
        }
        LOGGER.warn(
                "{} does not answer, so its builds wait until this worker has verified that it cannot push",
                Git.redactCredentials(url));
        return false;
    }

    /** Returns only once the remote has refused a push. */
    static void refusePushCredential(String url, boolean checksAccount, Duration timeout) throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            try {
                if (PushAccessCheck.hasPushCredential(url, checksAccount)) {
                    throw new ConfigException(
                            "this worker can push to " + Git.redactCredentials(url)
                                    + "; give build.repository_url and the worker's account only a read-only token or deploy key");
                }
                return;
            } catch (GitException e) {
                String problem = "cannot verify that this worker is unable to push to " + Git.redactCredentials(url)
                        + ": " + e.getMessage();
                if (stopwatch.elapsed().compareTo(timeout) >= 0) {
                    throw new ApiException(ErrorCode.UNAVAILABLE, problem);
                }
                LOGGER.warn("Retrying: {}", problem);
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }
}
