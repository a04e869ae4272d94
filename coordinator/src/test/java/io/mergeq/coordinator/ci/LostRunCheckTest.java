package io.mergeq.coordinator.ci;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.CiConfig;
import io.mergeq.config.RepositoryConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LostRunCheckTest {
    private static final long EPOCH = 7;

    private final List<String> openBranches = new ArrayList<>(List.of("mergeq/build/b1"));
    private boolean isRemoteDown;
    private final LostRunCheck check =
            new LostRunCheck(() -> List.of(createConfig("/tools")), LostRunCheckTest::createConfig, repository -> {
                if (isRemoteDown) {
                    throw new IOException("no route");
                }
                return openBranches;
            });

    @Test
    void epochWaitsUntilTheRunsOfARepositoryWithoutAQueueAreKnownToHaveEnded() {
        assertThat(check.isCleared(EPOCH)).isFalse();
        assertThat(runCheck("/app")).isFalse();
        assertThat(check.findProblem().orElseThrow()).contains("/tools", "mergeq/build/b1", "connect --repository");
        openBranches.clear();
        isRemoteDown = true;
        assertThat(runCheck("/app")).isFalse();

        isRemoteDown = false;

        assertThat(runCheck("/app")).isTrue();
        assertThat(check.findProblem()).isEmpty();
        assertThat(check.isCleared(EPOCH + 1)).isFalse();
    }

    @Test
    void queueThatAdoptsTheRunsEndsTheWait() {
        assertThat(runCheck("/tools")).isTrue();
    }

    @Test
    void uncheckedErrorOfTheReaderIsReported() {
        LostRunCheck failingCheck =
                new LostRunCheck(() -> List.of(createConfig("/tools")), LostRunCheckTest::createConfig, repository -> {
                    throw new IllegalStateException("unreadable key");
                });

        failingCheck.runCheck(Optional.of(new LostRunCheck.Epoch(EPOCH, List.of())));

        assertThat(failingCheck.findProblem().orElseThrow()).contains("/tools", "unreadable key");
        assertThat(failingCheck.isCleared(EPOCH)).isFalse();
    }

    private boolean runCheck(String adoptingRepository) {
        check.runCheck(Optional.of(new LostRunCheck.Epoch(EPOCH, List.of(adoptingRepository))));
        return check.isCleared(EPOCH);
    }

    private static RepositoryConfig createConfig(String url) {
        return RepositoryConfig.of(url).withCi(Optional.of(new CiConfig(List.of("test"), new CiConfig.Actions())));
    }
}
