package io.mergeq.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.loop.VirtualEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobExecutorTest {
    private static final long BUILD_DURATION_MS = 40_000;

    private final VirtualEventLoop loop = new VirtualEventLoop();
    private BuildResult nextResult = BuildResult.PASSED;
    private boolean hasEnded;

    /** Each element of {@code builds} is a kind and a result. The job must outlast all but the last. */
    @ParameterizedTest
    @CsvSource({
        "MAINLINE_CHECK:FAILED MAINLINE_CHECK:FAILED MAINLINE_CHECK:FAILED, true",
        "MAINLINE_CHECK:LOST SPECULATIVE:FAILED SPECULATIVE:FAILED, true",
        "MAINLINE_CHECK:FAILED SPECULATIVE:PASSED MAINLINE_CHECK:FAILED SPECULATIVE:FAILED MAINLINE_CHECK:PASSED, false",
        "MAINLINE_CHECK:CANCELLED SPECULATIVE:FAILED SPECULATIVE:FAILED SPECULATIVE:FAILED, false"
    })
    void jobEndsIfNoBuildPassesWithinTheIdleTimeoutAfterAFailedCheck(String builds, boolean expectsEnd) {
        BuildExecutor delegate = (request, deadlineMs, onStopped) -> {
            loop.scheduleTask(BUILD_DURATION_MS, () -> onStopped.accept(BuildReport.of(nextResult)));
            return null;
        };
        JobLimits limits = new JobLimits(Duration.ofMinutes(1), Duration.ofHours(4));
        JobExecutor executor = new JobExecutor(loop, delegate, limits, () -> {}, () -> hasEnded = true);
        loop.advanceTime(0);

        for (String build : List.of(builds.split(" "))) {
            assertThat(hasEnded).isFalse();
            String[] fields = build.split(":", 2);
            nextResult = BuildResult.valueOf(fields[1]);
            BuildRequest request = new BuildRequest(
                    new BuildId(1), BuildKind.valueOf(fields[0]), 0, List.of("t1"), List.of(), Set.of());
            executor.startBuild(request, Long.MAX_VALUE, report -> {});
            loop.advanceTime(BUILD_DURATION_MS + 1);
        }

        assertThat(hasEnded).isEqualTo(expectsEnd);
    }
}
