package io.mergeq.coordinator.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.model.BuildId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartRetriesTest {
    private static final BuildId BUILD = new BuildId(1);
    private static final List<BuildId> ABSENT_BUILDS = List.of(BUILD);

    private final StartRetries retries = new StartRetries();

    @Test
    void sendsEveryAbsentBuildOnANewStream() {
        assertThat(retries.selectBuilds(ABSENT_BUILDS, BUILD)).isEqualTo(ABSENT_BUILDS);
    }

    @Test
    void heartbeatThatArrivedBeforeTheFundingCausesOnlyTheFirstStart() {
        BuildId earlierBuild = new BuildId(0);
        assertThat(retries.selectBuilds(ABSENT_BUILDS, earlierBuild)).isEqualTo(ABSENT_BUILDS);
        for (int heartbeat = 1; heartbeat <= 24; heartbeat++) {
            assertThat(retries.selectBuilds(ABSENT_BUILDS, earlierBuild)).isEmpty();
        }
    }

    @Test
    void repeatsASentStartWithBoundedBackoff() {
        retries.selectBuilds(List.of(), BUILD);
        List<Integer> retryHeartbeats = new ArrayList<>();
        for (int heartbeat = 1; heartbeat <= 24; heartbeat++) {
            if (!retries.selectBuilds(ABSENT_BUILDS, BUILD).isEmpty()) {
                retryHeartbeats.add(heartbeat);
            }
        }

        assertThat(retryHeartbeats).containsExactly(2, 4, 8, 16, 24);
    }
}
