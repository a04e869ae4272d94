package io.mergeq.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemoteReadLimiterTest {
    @ParameterizedTest
    @CsvSource({"false, 3", "true, 1"})
    void noSecondContainsMoreConcurrentReadsThanTheLimit(boolean isRestricted, int limit) throws GitException {
        RemoteReadLimiter limiter = new RemoteReadLimiter(3);
        limiter.restrictReadsWhile(() -> isRestricted);
        List<GitTask<Long>> reads = Stream.generate(() -> GitTask.startTask(() -> limiter.runRead(System::nanoTime)))
                .limit(6)
                .toList();
        List<Long> timesNs = new ArrayList<>();
        for (GitTask<Long> read : reads) {
            timesNs.add(read.run());
        }
        timesNs.sort(null);
        for (int index = limit; index < timesNs.size(); index++) {
            assertThat(Duration.ofNanos(timesNs.get(index) - timesNs.get(index - limit)))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
        }
    }

    @Test
    void hungRestrictedReadHoldsOnePermitAfterTheRestrictionEnds() throws Exception {
        RemoteReadLimiter limiter = new RemoteReadLimiter(3);
        AtomicBoolean isRestricted = new AtomicBoolean(true);
        limiter.restrictReadsWhile(isRestricted::get);
        CompletableFuture<String> hungReadStart = new CompletableFuture<>();
        CompletableFuture<String> hungReadEnd = new CompletableFuture<>();
        CompletableFuture<String> waitingReadStart = new CompletableFuture<>();
        GitTask<String> hungRead = GitTask.startTask(() -> limiter.runRead(() -> {
            hungReadStart.complete("started");
            return hungReadEnd.join();
        }));
        try {
            hungReadStart.get(1, TimeUnit.MINUTES);
            GitTask<Boolean> waitingRead =
                    GitTask.startTask(() -> limiter.runRead(() -> waitingReadStart.complete("started")));

            isRestricted.set(false);

            assertThat(waitingReadStart).succeedsWithin(Duration.ofMinutes(1));
            waitingRead.run();
        } finally {
            hungReadEnd.complete("ended");
        }
        hungRead.run();
    }

    @Test
    void failedFetchDelaysARefListingInAnotherViewOfTheMirror(@TempDir Path directory) throws IOException {
        Mirror mirror = Mirror.open(
                directory.resolve("mirror"), directory.resolve("missing").toString(), Optional.of(1));
        Stopwatch stopwatch = Stopwatch.createStarted();
        assertThatThrownBy(mirror::fetchMainline).isInstanceOf(GitException.class);
        assertThatThrownBy(() -> mirror.withLowPriority().listRemoteRefs("HEAD"))
                .isInstanceOf(GitException.class);
        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }
}
