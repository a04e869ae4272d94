package io.mergeq.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.loop.VirtualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedExecutorTest {
    @Test
    void losesMainlineCheckOfGitClusterWithoutThrowing() {
        VirtualEventLoop loop = new VirtualEventLoop();
        List<BuildReport> reports = new ArrayList<>();
        BuildRequest check = new BuildRequest(
                new BuildId(1), BuildKind.MAINLINE_CHECK, 1, List.of("x"), List.of(), Set.of(), "a".repeat(40));

        new SimulatedExecutor(loop).startBuild(check, Long.MAX_VALUE, reports::add);
        loop.advanceTime(10_000);

        assertThat(reports).extracting(BuildReport::result).containsExactly(BuildResult.LOST);
        assertThat(reports.get(0).message()).contains("no build command");
    }
}
