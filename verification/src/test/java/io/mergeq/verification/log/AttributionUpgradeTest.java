package io.mergeq.verification.log;

import static io.mergeq.verification.log.VirtualFarm.FAST_FAILURE;
import static io.mergeq.verification.log.VirtualFarm.PASS;
import static io.mergeq.verification.log.VirtualFarm.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.planner.Policy;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader takes over any state of a fault, from earlier rules or from a leader whose memory is lost. */
class AttributionUpgradeTest {
    private static final int FAULT_MINUTES = 40;

    enum Cause {
        OUTAGE,
        FAILING_WORKER,
        BROKEN_TARGET,
        BREAKING_PUSH
    }

    static Stream<Arguments> listCases() {
        return Stream.of(Cause.values())
                .flatMap(cause -> Stream.of(RulesVersion.V2, RulesVersion.V4, RulesVersion.LATEST)
                        .flatMap(version -> IntStream.of(1, 5, 12, 21, 33, 42, 51)
                                .mapToObj(minute -> Arguments.of(cause, version, minute))));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void failsExactlyTheDefectiveChangeAndRecovers(Cause cause, int rulesVersion, int takeoverMinute) {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 3, 10, rulesVersion);
        farm.pushDirectly();
        farm.submitChange("first", "t0");
        farm.runMinutes(11);
        farm.setModel(run -> findFault(cause, run).orElse(computeHealthyResult(run)));
        farm.submitChange("defective", "own");
        farm.submitChanges("c", 18, 15);
        if (cause == Cause.BREAKING_PUSH) {
            farm.pushDirectly("t0", "harmless");
        }
        for (int minute = 1; minute <= FAULT_MINUTES + 60; minute++) {
            farm.runMinutes(1);
            if (minute == takeoverMinute && rulesVersion < RulesVersion.LATEST) {
                farm.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
            } else if (minute == takeoverMinute) {
                farm.replacePlanner();
            } else if (minute == FAULT_MINUTES) {
                farm.setModel(AttributionUpgradeTest::computeHealthyResult);
                if (cause == Cause.BREAKING_PUSH) {
                    farm.pushDirectly("t0");
                }
            }
        }

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");
        assertThat(farm.listChanges(FinalState.LANDED)).hasSize(19);
        assertThat(farm.queue.getLedger().getFreeSlotCount()).isEqualTo(30);
        assertThat(farm.queue.getAttribution().getOutage()).isNull();
        assertThat(farm.queue.getAttribution().getMainlineFault()).isNull();
        assertThat(farm.queue.getMainline().isVerified()).isTrue();
    }

    /** A rolling upgrade may stay at rules version 4 for any time, or end while a failure is deferred. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failureThatRulesVersion4HasDeferredBecomesFinal(boolean isUpgraded) {
        VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 3, 10, RulesVersion.V4);
        farm.setModel(AttributionUpgradeTest::computeHealthyResult);
        farm.submitChange("defective", "own");
        farm.runMinutes(11);
        assertThat(farm.queue.findPendingChange(new ChangeId("defective")).isFailureDeferred())
                .isTrue();

        if (isUpgraded) {
            farm.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        }
        farm.replacePlanner();
        farm.runMinutes(11);

        assertThat(farm.listChanges(FinalState.FAILED)).containsExactly("defective");
        assertThat(farm.listEvents(LogEvent.FailureConfirmed.class)).hasSize(isUpgraded ? 1 : 0);
    }

    private static Optional<VirtualFarm.Result> findFault(Cause cause, VirtualFarm.Run run) {
        return switch (cause) {
            case OUTAGE -> Optional.of(FAST_FAILURE);
            case FAILING_WORKER ->
                Optional.of(FAST_FAILURE).filter(unused -> run.workerName().equals("worker-0"));
            case BROKEN_TARGET, BREAKING_PUSH ->
                Optional.of(createFailure("t0")).filter(unused -> run.targets().contains("t0"));
        };
    }

    private static VirtualFarm.Result computeHealthyResult(VirtualFarm.Run run) {
        return run.tree().contains("defective") ? createFailure("own") : PASS;
    }
}
