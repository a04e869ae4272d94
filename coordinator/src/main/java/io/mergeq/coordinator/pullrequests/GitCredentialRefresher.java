package io.mergeq.coordinator.pullrequests;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.codehost.CodeHost;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.git.Mirror;
import io.mergeq.git.PushAccessCheck;
import io.mergeq.loop.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Matcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the code host's credentials, which may expire, in a mirror whose remote is an HTTP URL on that host. */
public final class GitCredentialRefresher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(GitCredentialRefresher.class);
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(2);

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("mergeq-git-credentials")
                    .setDaemon(true)
                    .build());
    private final CountDownLatch firstAttempt = new CountDownLatch(1);
    private String installedCredentials = "";

    private GitCredentialRefresher() {}

    /** Waits briefly for the first credentials. An outage of the host does not prevent a coordinator's start. */
    public static GitCredentialRefresher start(CodeHost host, RepositoryConfig repository, Mirror mirror) {
        GitCredentialRefresher refresher = new GitCredentialRefresher();
        String url = PushAccessCheck.removeCredentials(repository.url());
        if (url.startsWith(repository.codeHost().orElseThrow().url() + "/")) {
            PeriodicTask.scheduleTask(
                    refresher.executor,
                    0,
                    REFRESH_INTERVAL.toMillis(),
                    () -> refresher.refreshCredentials(host, url, mirror));
            boolean ignored = Uninterruptibles.awaitUninterruptibly(refresher.firstAttempt, START_TIMEOUT);
        }
        return refresher;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void refreshCredentials(CodeHost host, String url, Mirror mirror) {
        try {
            String credentials = host.getGitCredentials();
            if (!credentials.equals(installedCredentials)) {
                mirror.replaceRemoteUrl(url.replaceFirst("://", "://" + Matcher.quoteReplacement(credentials) + "@"));
                installedCredentials = credentials;
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("The credentials for git could not be refreshed: {}", e.getMessage());
        }
        firstAttempt.countDown();
    }
}
