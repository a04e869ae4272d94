package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.Build;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HedgeAndProbeTest {
    private final TestQueue queue = new TestQueue();

    @Test
    void pathRunsAtMostFourHedges() {
        queue.submitChange("a", "t");
        queue.fundPath("a");
        for (int count = 0; count < 4; count++) {
            queue.fundBuild("a", BuildKind.HEDGE);
        }
        queue.assertRejected(TestQueue.createFunding("a", BuildKind.HEDGE), Rejection.Reason.DUPLICATE_BUILD);
    }

    @Test
    void probeIncludesChosenDependenciesWithTheirAncestors() {
        queue.submitChange("a", "t");
        queue.submitStackedChange("b", "a", "t");
        queue.submitChange("c", "t");
        queue.submitChange("unrelated", "other");
        queue.submitChange("head", "t");

        Build probe = fundProbe("b");

        assertThat(probe.getIncludedDependencies()).hasToString("[a, b]");
        assertThat(probe.getOmittedDependencies()).hasToString("[c]");
        assertThat(fundProbe("c").getIncludedDependencies()).hasToString("[c]");
        queue.assertRejected(createProbe("a", "b"), Rejection.Reason.DUPLICATE_BUILD);
        queue.assertRejected(createProbe("unrelated"), Rejection.Reason.INVALID_PATH);
        queue.assertRejected(createProbe("head"), Rejection.Reason.INVALID_PATH);
    }

    @Test
    void probeIsRefutedOnlyIfAnIncludedChangeDoesNotLand() {
        Stream.of("a", "b", "c", "head").forEach(id -> queue.submitChange(id, "t"));
        Build probe = fundProbe("a", "c");

        queue.landChange("a");
        assertThat(probe.getRecord().isContradicted()).isFalse();
        queue.landChange("b");
        assertThat(probe.getRecord().contradictedTargets()).containsExactly("t");
        assertThat(probe.getRecord().cancelReason()).isNull();
        queue.cancelChange("c");
        assertThat(probe.getRecord().cancelReason()).isEqualTo(CancelReason.REFUTED);
        queue.assertRejected(createProbe("c"), Rejection.Reason.INVALID_PATH);
    }

    private Build fundProbe(String... includedIds) {
        QueueEvent event = queue.applyCommand(createProbe(includedIds)).get(0);
        return Objects.requireNonNull(queue.getLedger()
                .findChargedBuild(((QueueEvent.BuildFunded) event).build().id()));
    }

    private static Command createProbe(String... includedIds) {
        return Command.FundBuild.createProbe(new ChangeId("head"), TestQueue.createIds(includedIds));
    }
}
