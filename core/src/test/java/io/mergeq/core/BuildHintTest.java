package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.RulesVersion;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildHintTest {
    private static final BuildReport FAILURE = new BuildReport(BuildResult.FAILED, List.of("t"), "");

    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V1, RulesVersion.V2, RulesVersion.V3})
    void storesHintsOnlyFromRulesVersion3(int rulesVersion) {
        BuildReport report = FAILURE.withHints(TestQueue.createIds("a", "unknown"));

        assertThat(reportFailure(rulesVersion, report))
                .filteredOn(QueueEvent.BuildFinished.class::isInstance)
                .extracting(event -> ((QueueEvent.BuildFinished) event).report())
                .containsExactly(rulesVersion >= RulesVersion.V3 ? report : FAILURE);
    }

    /** Release 0.5 decodes neither field, and may have the same log. */
    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V4, RulesVersion.V5})
    void storesTheStopReasonAndThePassedCheckOnlyFromRulesVersion5(int rulesVersion) {
        BuildReport timeout = BuildReport.createTimeout(List.of("t"), "5m");
        BuildReport report = new BuildReport(BuildResult.FAILED, List.of("t"), timeout.message()).withPassedCheck(true);

        assertThat(reportFailure(rulesVersion, report))
                .filteredOn(QueueEvent.BuildFinished.class::isInstance)
                .extracting(event -> ((QueueEvent.BuildFinished) event).report())
                .containsExactly(rulesVersion >= RulesVersion.V5 ? report : timeout);
    }

    @Test
    void hintsChangeNoOtherEvent() {
        assertThat(reportFailure(RulesVersion.V3, FAILURE.withHints(TestQueue.createIds("a"))))
                .usingRecursiveComparison()
                .ignoringFieldsMatchingRegexes(".*hintedChanges")
                .isEqualTo(reportFailure(RulesVersion.V3, FAILURE));
    }

    @Test
    void boundsTheHintsOfAReport() {
        List<ChangeId> ids = IntStream.range(0, 100)
                .mapToObj(index -> new ChangeId("c" + index))
                .toList();

        assertThat(FAILURE.withHints(ids).hintedChanges()).isEqualTo(ids.subList(0, BuildReport.MAX_HINT_COUNT));
        assertThat(FAILURE.withHints(TestQueue.createIds("x".repeat(201), "a", "a"))
                        .hintedChanges())
                .containsExactly(new ChangeId("a"));
        assertThat(BuildReport.of(BuildResult.PASSED).withHints(ids).hintedChanges())
                .isEmpty();
    }

    private static List<QueueEvent> reportFailure(int rulesVersion, BuildReport report) {
        TestQueue queue = TestQueue.createWithRules(rulesVersion);
        queue.submitChange("a", "t");
        queue.submitChange("b", "t");
        BuildSpec build = queue.fundPath("b");
        return queue.applyCommand(new Command.FinishBuild(build.id(), build.session(), report));
    }
}
