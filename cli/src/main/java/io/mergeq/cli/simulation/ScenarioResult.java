package io.mergeq.cli.simulation;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.mergeq.simulator.metrics.Metrics;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a {@link Scenario}, in the form that {@code --json} prints.
 *
 * @param medians the median of each metric over {@code runs}, or null if a run has an error
 */
record ScenarioResult(
        String workload,
        String policy,
        int budget,
        @JsonUnwrapped @Nullable Metrics medians,
        List<Run> runs) {
    /** The outcome of one seed: either {@code metrics} or an {@code error}. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Run(
            long seed,
            @JsonUnwrapped @Nullable Metrics metrics,
            @Nullable String error) {}

    static ScenarioResult summarizeRuns(Scenario scenario, List<Run> runs) {
        List<Metrics> metrics =
                runs.stream().map(Run::metrics).filter(Objects::nonNull).toList();
        Metrics medians = metrics.size() == runs.size() ? Metrics.computeMedians(metrics) : null;
        return new ScenarioResult(scenario.workloadName(), scenario.getPolicyName(), scenario.budget(), medians, runs);
    }
}
