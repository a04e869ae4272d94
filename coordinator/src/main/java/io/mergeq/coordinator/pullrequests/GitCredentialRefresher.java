package io.mergeq.coordinator.pullrequests;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.codehost.CodeHost;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.tasks.SharedThreads;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.git.Mirror;
import io.mergeq.git.PushAccessCheck;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Matcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the code host's credentials, which may expire, in a mirror whose remote is an HTTP URL on that host. */
public final class GitCredentialRefresher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(GitCredentialRefresher.class);
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(2);

    private final TaskGroup tasks;
    private final CountDownLatch firstAttempt = new CountDownLatch(1);
    private String installedCredentials = "";

    private GitCredentialRefresher(TaskGroup tasks) {
        this.tasks = tasks;
    }

    /** Waits briefly for the first credentials. An outage of the host does not prevent a coordinator's start. */
    public static GitCredentialRefresher start(
            CodeHost host, RepositoryConfig repository, Mirror mirror, SharedThreads threads) {
        GitCredentialRefresher refresher =
                new GitCredentialRefresher(threads.createGroup(threads.createCodeHostExecutor()));
        findHostUrl(repository).ifPresent(url -> {
            refresher.tasks.setState(/* active= */ true, /* leads= */ false);
            refresher.tasks.repeatAction(
                    TaskGroup.Scope.ANY_NODE,
                    REFRESH_INTERVAL.toMillis(),
                    () -> refresher.refreshCredentials(host, url, mirror));
            boolean ignored = Uninterruptibles.awaitUninterruptibly(refresher.firstAttempt, START_TIMEOUT);
        });
        return refresher;
    }

    /** Installs the credentials once, for a command that ends before they expire. */
    public static void installCredentials(CodeHost host, RepositoryConfig repository, Mirror mirror)
            throws IOException {
        Optional<String> url = findHostUrl(repository);
        if (url.isPresent()) {
            mirror.replaceRemoteUrl(addCredentials(url.get(), host.getGitCredentials()));
        }
    }

    /** Returns whether the URL of {@code repository} is the HTTP URL of its code host's repository. */
    public static boolean isHostRepository(RepositoryConfig repository) {
        CodeHostConfig host = repository.codeHost().orElseThrow();
        return findHostUrl(repository)
                .filter(url -> url.replaceFirst("\\.git$", "").equals(host.url() + "/" + host.repository()))
                .isPresent();
    }

    private static Optional<String> findHostUrl(RepositoryConfig repository) {
        return Optional.of(PushAccessCheck.removeCredentials(repository.url()))
                .filter(url ->
                        url.startsWith(repository.codeHost().orElseThrow().url() + "/"));
    }

    private static String addCredentials(String url, String credentials) {
        return url.replaceFirst("://", "://" + Matcher.quoteReplacement(credentials) + "@");
    }

    @Override
    public void close() {
        tasks.close();
    }

    private void refreshCredentials(CodeHost host, String url, Mirror mirror) {
        try {
            String credentials = host.getGitCredentials();
            if (!credentials.equals(installedCredentials)) {
                mirror.replaceRemoteUrl(addCredentials(url, credentials));
                installedCredentials = credentials;
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("The credentials for git could not be refreshed: {}", e.getMessage());
        }
        firstAttempt.countDown();
    }
}
