package io.mergeq.coordinator.whatif;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.reflect.Reflection;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.WhatIfReport;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.reporting.TimeRange;
import io.mergeq.core.model.QueueName;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs replays in real processes, on a clock that only the test advances. */
class WhatIfServiceIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private final RecordedQueues queues = new RecordedQueues();
    private final AtomicLong nowNanos = new AtomicLong();
    private final CountDownLatch historyGate = new CountDownLatch(1);
    private WhatIfService replays;

    @BeforeEach
    void recordHistory(@TempDir Path directory) {
        for (long index = 0; index < 30; index++) {
            queues.landChange(index * 100_000, QueueName.DEFAULT, "c" + index);
        }
        QueueService gated = Reflection.newProxy(QueueService.class, (proxy, method, arguments) -> {
            waitForGate();
            return method.invoke(queues.service, arguments);
        });
        replays = new WhatIfService(
                gated, ClusterDefinition.createOnFreePorts(1, 10).createCoordinatorConfig(0, directory), new Ticker() {
                    @Override
                    public long read() {
                        return nowNanos.get();
                    }
                });
    }

    @AfterEach
    void closeService() {
        replays.close();
    }

    @Test
    void refusesASecondReplayUntilTheFirstIsAbandonedAndKeepsFinalReports() {
        assertThat(replays.pollReplay(createRequest(1))).isEqualTo(WhatIfReport.STARTED);
        assertThatThrownBy(() -> replays.pollReplay(createRequest(2)))
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED));

        nowNanos.addAndGet(WhatIfService.REPLACEMENT_TIMEOUT.toNanos());
        assertThat(replays.pollReplay(createRequest(2))).isEqualTo(WhatIfReport.STARTED);
        historyGate.countDown();
        WhatIfReport report = waitForReport(createRequest(2));

        assertThat(report.replays())
                .map(replay -> replay.budget() + " " + replay.figures().p99Ms())
                .containsExactly("2 60000", "4 60000");
        assertThat(waitForReport(createRequest(1)).state()).isEqualTo(WhatIfReport.State.FINISHED);
        assertThat(replays.pollReplay(createRequest(2))).isEqualTo(report);
    }

    @Test
    void passesOnTheRefusalOfAShortPeriod() {
        historyGate.countDown();

        assertThat(waitForReport(new WhatIfRequest(new TimeRange(0, 500_000), ImmutableSortedSet.of(2)))
                        .refusal())
                .contains("the period has 5;");
    }

    private void waitForGate() {
        try {
            historyGate.await();
        } catch (InterruptedException e) {
            throw new CancellationException();
        }
    }

    private WhatIfReport waitForReport(WhatIfRequest request) {
        return await().atMost(TIMEOUT)
                .until(() -> replays.pollReplay(request), report -> report.state() != WhatIfReport.State.RUNNING);
    }

    private static WhatIfRequest createRequest(int budget) {
        return new WhatIfRequest(new TimeRange(0, Long.MAX_VALUE), ImmutableSortedSet.of(budget));
    }
}
