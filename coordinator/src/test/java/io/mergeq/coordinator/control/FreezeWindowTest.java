package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ControlEndpoint.FreezeWindowRequest;
import io.mergeq.api.mapping.FreezeMapper;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FreezeWindow;
import io.mergeq.core.model.ZoneOffsets;
import io.mergeq.core.state.QueueView;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Freeze windows on production controllers, across restarts and changes of daylight saving time. */
class FreezeWindowTest {
    private static final long MINUTE_MS = 60_000;

    private final VirtualCluster cluster = new VirtualCluster(1);

    /** Berlin skips 02:00 to 03:00 on 2030-03-31, and repeats it on 2030-10-27. Every node is down at the window's start. */
    @ParameterizedTest
    @CsvSource(textBlock = """
        01:30, 03:30, 2030-03-31T01:45+01:00, 2030-03-31T03:30+02:00
        02:15, 02:45, 2030-03-31T03:01+02:00, 2030-03-31T03:45+02:00
        01:30, 03:00, 2030-10-27T02:45+02:00, 2030-10-27T03:00+01:00
        02:30, 02:45, 2030-10-27T02:31+02:00, 2030-10-27T02:45+01:00
        """)
    void changeLandsOnlyAtTheEndOfTheWindow(String from, String to, OffsetDateTime restartTime, OffsetDateTime end) {
        executeControl(new Control.SetFreezeWindow(createWindow(from, to), "ada"));
        long endMs = end.toInstant().toEpochMilli();

        cluster.restartNodesAt(restartTime.toInstant());
        cluster.addWorker("worker", 1);
        cluster.submitChange("change", "target", 1);
        cluster.loop.advanceTime(5 * MINUTE_MS);
        cluster.consensus.electLeader("b");
        cluster.loop.advanceTime(Duration.between(restartTime, end).toMillis());

        assertThat(cluster.getLandedCount()).isEqualTo(1);
        assertThat(getQueue().getResolvedAtMs(new ChangeId("change"))).isBetween(endMs, endMs + MINUTE_MS);
    }

    @Test
    void timedPauseEndsAfterARestart() {
        OffsetDateTime end = OffsetDateTime.parse("2030-01-02T00:00Z");
        executeControl(new Control.PauseLanding(
                "release", "ada", false, false, end.toInstant().toEpochMilli()));

        cluster.restartNodesAt(end.minusMinutes(2).toInstant());
        cluster.loop.advanceTime(MINUTE_MS);
        assertThat(getQueue().getLandingPause()).isNotNull();

        cluster.loop.advanceTime(2 * MINUTE_MS);
        assertThat(getQueue().getLandingPause()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"1999a, true", "9999a, false"})
    void newLeaderReplacesOnlyOffsetsOfOlderTimeZoneData(String dataVersion, boolean expectedUpdate) {
        FreezeWindow current = createWindow("22:00", "06:00");
        FreezeWindow stored = current.withZone(new ZoneOffsets("Europe/Berlin", dataVersion, 0, List.of()));
        executeControl(new Control.SetFreezeWindow(stored, "ada"));

        cluster.consensus.electLeader("b");
        cluster.loop.advanceTime(MINUTE_MS);

        assertThat(getQueue().getFreezeCalendar().windows()).containsExactly(expectedUpdate ? current : stored);
    }

    private static FreezeWindow createWindow(String from, String to) {
        return FreezeMapper.toWindow(new FreezeWindowRequest("night", from, to, "Europe/Berlin", null, null));
    }

    private void executeControl(Control control) {
        var result = cluster.getService("c").executeCommand(control);
        cluster.loop.advanceTime(1_000);
        assertThat(result).isCompletedWithValue(Optional.empty());
    }

    private QueueView getQueue() {
        return cluster.stores.get("c").getView();
    }
}
