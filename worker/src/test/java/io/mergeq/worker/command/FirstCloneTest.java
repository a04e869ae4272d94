package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSource;
import io.mergeq.git.CloneLimiter;
import io.mergeq.git.GitException;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker clones the cluster's own repository outside any slot. */
class FirstCloneTest {
    private final Path directory;
    private final TestRemote remote;
    private final String mainline;
    private final AtomicInteger cloneCount = new AtomicInteger();

    FirstCloneTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        remote = new TestRemote(directory);
        mainline = remote.pushToMainline(Map.of("file", "text\n"));
    }

    @Test
    void refusesBuildsOnlyUntilItHasCloned() throws IOException, InterruptedException {
        Semaphore permits = new Semaphore(0);
        CloneLimiter limiter = clone -> {
            cloneCount.incrementAndGet();
            permits.acquireUninterruptibly();
            return clone.run();
        };
        try (ExecutorFixture fixture = createFixture()) {
            fixture.startFirstClone(limiter);
            assertThat(fixture.listUnreachableRepositories()).containsExactly(BuildSource.DEFAULT.repository());
            assertThat(fixture.listProblems()).isEmpty();
            permits.release();
            assertAcceptsAndPassesBuild(fixture);
        }
        try (ExecutorFixture restarted = createFixture()) {
            restarted.startFirstClone(limiter);
            assertThat(restarted.listUnreachableRepositories()).isEmpty();
        }
        assertThat(cloneCount).hasValue(1);
    }

    @Test
    void buildRepeatsAFailedCloneUnderTheLimit() throws IOException, InterruptedException {
        try (ExecutorFixture fixture = createFixture()) {
            fixture.startFirstClone(clone -> {
                if (cloneCount.incrementAndGet() == 1) {
                    throw new GitException("the connection was reset");
                }
                return clone.run();
            });
            assertAcceptsAndPassesBuild(fixture);
        }
        assertThat(cloneCount).hasValue(2);
    }

    @Test
    void reportsASlowCloneAsAProblem() throws IOException, InterruptedException {
        Semaphore permits = new Semaphore(0);
        try (ExecutorFixture fixture = createFixture(Duration.ZERO)) {
            fixture.startFirstClone(clone -> {
                permits.acquireUninterruptibly();
                return clone.run();
            });
            assertThat(fixture.listProblems()).singleElement().asString().contains("is still cloning");
            permits.release();
            assertAcceptsAndPassesBuild(fixture);
            assertThat(fixture.listProblems()).isEmpty();
        }
    }

    private void assertAcceptsAndPassesBuild(ExecutorFixture fixture) throws InterruptedException {
        ExecutorFixture.waitUntil(
                "the end of the clone",
                () -> fixture.listUnreachableRepositories().isEmpty());
        assertThat(fixture.startBuild(mainline).awaitReport().result()).isEqualTo(BuildResult.PASSED);
    }

    private ExecutorFixture createFixture() throws IOException {
        return createFixture(ExecutorFixture.LONG_DURATION);
    }

    private ExecutorFixture createFixture(Duration fetchRetryTimeout) throws IOException {
        BuildConfig config = new BuildConfig(
                remote.getUrl(),
                "test -e file",
                ExecutorFixture.LONG_DURATION,
                SandboxConfig.of(SandboxConfig.Type.NONE));
        return new ExecutorFixture(directory.resolve("worker"), config, fetchRetryTimeout);
    }
}
