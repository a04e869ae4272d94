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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemoteReadLimiterTest {
    @Test
    void noSecondContainsMoreConcurrentReadsThanTheLimit() throws GitException {
        RemoteReadLimiter limiter = new RemoteReadLimiter(3);
        List<GitTask<Long>> reads = Stream.generate(() -> GitTask.startTask(() -> limiter.runRead(System::nanoTime)))
                .limit(6)
                .toList();
        List<Long> timesNs = new ArrayList<>();
        for (GitTask<Long> read : reads) {
            timesNs.add(read.run());
        }
        timesNs.sort(null);
        for (int index = 3; index < timesNs.size(); index++) {
            assertThat(Duration.ofNanos(timesNs.get(index) - timesNs.get(index - 3)))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
        }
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
