package io.mergeq.coordinator.landing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FreezeWindow;
import io.mergeq.core.model.WeeklySchedule;
import io.mergeq.core.model.ZoneOffsets;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cluster's time is just after 00:00 UTC, and the lander's clock starts at 08:00. */
class FreezeGuardTest {
    private final LandingFixture queue;

    FreezeGuardTest(@TempDir Path directory) throws IOException {
        queue = new LandingFixture(directory);
    }

    @Test
    void windowOnTheLeadersClockStopsOrdinaryChangesAlthoughTheClustersTimeLags() throws IOException {
        setWindow(7 * 60, /* allowUrgent= */ true);
        queue.submitChange("ordinary", "x/a", "1");
        queue.submitChange("fix", "y/a", "1");
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("fix"), true, "ada"));
        queue.runBuilds("ordinary", "fix");

        queue.runLander();
        queue.assertLanded("fix");
        assertThat(queue.getMainline().getRemoteError()).contains("the leader's clock is inside freeze window night");

        queue.advanceLanderClock(Duration.ofHours(1));
        queue.runLander();
        queue.assertLanded("fix", "ordinary");
        assertThat(queue.getMainline().getRemoteError()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "4, false"})
    void pushStartsOnlyIfASlowOneWouldEndBeforeTheWindow(int pushMinutes, boolean expectedLanding) throws IOException {
        queue.repositoryDecorator =
                repository -> Reflection.newProxy(LandingRepository.class, (proxy, method, arguments) -> {
                    if (method.getName().equals("finishIntent")) {
                        queue.advanceLanderClock(Duration.ofMinutes(pushMinutes));
                    }
                    return method.invoke(repository, arguments);
                });
        queue.replaceLeader();
        setWindow(8 * 60 + 10, /* allowUrgent= */ false);
        queue.landChange("first");

        queue.submitChange("second", "y/a", "1");
        queue.runBuilds("second");
        queue.runLander();

        assertThat(queue.remote.listLandedChangeIds().contains("second")).isEqualTo(expectedLanding);
        assertThat(queue.getMainline().getRemoteError()).isNull();

        queue.advanceLanderClock(Duration.ofDays(1));
        queue.runLander();
        queue.assertLanded("first", "second");
    }

    private void setWindow(int startMinute, boolean allowUrgent) {
        WeeklySchedule daily = new WeeklySchedule(List.of(1, 2, 3, 4, 5, 6, 7), startMinute, 120);
        queue.applyCommand(new Control.SetFreezeWindow(
                new FreezeWindow("night", daily, new ZoneOffsets("UTC", "2026a", 0, List.of()), "", allowUrgent),
                "ada"));
    }
}
