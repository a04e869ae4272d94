package io.mergeq.coordinator.submission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.config.Limits;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.QueueView;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingChangeLimitTest {
    private static final long MAX_PENDING_BYTES = 1_000_000;

    private final InMemoryQueueService service = new InMemoryQueueService();
    private PendingChangeLimit limit = new PendingChangeLimit(service, Limits.DEFAULT, MAX_PENDING_BYTES, () -> 0);
    private long nowNanos;

    @Test
    void refusesOnlyNewChangesWhileThePendingBytesAreAtTheLimit() {
        for (int index = 0; index < 5; index++) {
            submitChange("c" + index, 100_000);
        }

        assertThatThrownBy(() -> submitChange("new", 0))
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUEUE_FULL)
                .hasMessageContaining("1000000 bytes");
        assertThatThrownBy(() -> limit.admitBranch(new ChangeId("new")))
                .isInstanceOf(ApiException.class)
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUEUE_FULL);
        submitChange("c0", 100_000);

        cancelChange("c0");
        submitChange("new", 100_000);
        submitChange("c0", 100_000);
    }

    @Test
    void refusesOnlyNewChangesWhileThePlannerIsBehindALongQueue() {
        limit = new PendingChangeLimit(service, Limits.DEFAULT, Long.MAX_VALUE, () -> nowNanos);
        service.planningDelayMs = OverloadLimit.MAX_PLANNING_DELAY_MS + 1;
        for (int index = 0; index < OverloadLimit.MIN_COUNT; index++) {
            submitChange("c" + index, 0);
        }

        assertOverloaded();
        submitChange("c0", 0);

        service.planningDelayMs = OverloadLimit.MAX_PLANNING_DELAY_MS;
        nowNanos += Duration.ofSeconds(1).toNanos();
        for (int index = 0; index < OverloadLimit.GROWTH_PER_SECOND; index++) {
            submitChange("growth" + index, 0);
        }
        assertOverloaded();
        nowNanos += Duration.ofMinutes(1).toNanos();
        submitChange("after-recovery", 0);

        // The grant of the previous submission does not outlast a new delay.
        service.planningDelayMs = OverloadLimit.MAX_PLANNING_DELAY_MS + 1;
        assertOverloaded();

        service.applyCommand(new Control.SetBudget(2 * OverloadLimit.MIN_COUNT, "admin"));
        submitChange("fills-a-slot", 0);
    }

    private void assertOverloaded() {
        assertThatThrownBy(() -> submitChange("new", 0))
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUEUE_FULL)
                .hasMessageContaining("planning is " + service.planningDelayMs + " ms behind");
    }

    @Test
    void emptyQueueAdmitsAChangeOfAnySize() {
        List<String> ids = List.of("a", "b", "c");
        ids.forEach(id -> submitChange(id, 10));
        List.of("b", "c", "a").forEach(this::cancelChange);
        assertThat(service.readState(QueueView::estimatePendingBytes)).isCompletedWithValue(0L);

        submitChange("large", 2_000_000);
    }

    @Test
    void refusesAStackWhoseInheritedTargetsExceedALimit() {
        assertThatThrownBy(() -> limit.admitSubmissions(IntStream.range(0, 20)
                        .mapToObj(index -> createStacked("c" + index, "c" + (index - 1), 2_000))
                        .toList()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
                .hasMessageContaining("change c10 has 22000 targets");

        service.applyCommand(new Command.SubmitChange(createStacked("parent", null, 19_000)));
        assertThatThrownBy(() -> limit.admitSubmissions(IntStream.range(0, 1_000)
                        .mapToObj(index -> createStacked("c" + index, "parent", 1))
                        .toList()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
                .hasMessageContaining("inherit more than");
    }

    private static Submission createStacked(String id, String parent, int targetCount) {
        List<String> targets = IntStream.range(0, targetCount)
                .mapToObj(index -> id + ":" + index)
                .toList();
        ChangeSpec spec = new ChangeSpec(
                new ChangeId(id), "author", "", targets, 1, parent == null ? null : new ChangeId(parent));
        return new Submission(spec, new Payload("test", "", List.of()), "author", id);
    }

    private void submitChange(String id, int payloadLength) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", List.of("target"), 1, null);
        Submission submission =
                new Submission(spec, new Payload("test", "x".repeat(payloadLength), List.of()), "author", id);
        limit.admitSubmissions(List.of(submission));
        assertThat(service.applyCommand(new Command.SubmitChange(submission))).isEmpty();
    }

    private void cancelChange(String id) {
        assertThat(service.applyCommand(new Command.CancelChange(new ChangeId(id), "author", false)))
                .isEmpty();
    }
}
