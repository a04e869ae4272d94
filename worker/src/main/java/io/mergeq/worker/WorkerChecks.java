package io.mergeq.worker;

import com.google.common.base.Stopwatch;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a worker or a CI job verifies before it accepts a build. */
public final class WorkerChecks {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerChecks.class);
    private static final Duration REMOTE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private WorkerChecks() {}

    /** Throws unless a job can build. It precedes the claim, so that another run of the job can still use the ticket. */
    public static void checkJob(WorkerConfig config) throws IOException {
        config.build().ifPresent(build -> Sandbox.open(build.sandbox(), config.dataDirectory()));
        refusePushCredential(config);
    }

    /** Returns only once the remote has refused a push, if the worker has a credential. */
    static void refusePushCredential(WorkerConfig config) throws IOException {
        if (config.build().isPresent()) {
            refusePushCredential(
                    config.build().get().repositoryUrl(), !config.hasOnlyLocalCoordinators(), REMOTE_TIMEOUT);
        }
    }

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
