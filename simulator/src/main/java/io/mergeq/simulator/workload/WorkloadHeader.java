package io.mergeq.simulator.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.mergeq.api.simulation.FieldChecks;
import io.mergeq.api.simulation.Incident;
import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulatedHints;
import io.mergeq.core.model.PassReuse;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The first line of a workload file.
 *
 * @param warmupS changes submitted before this time are excluded from latency percentiles
 * @param maxFailedTargets the most targets that a failed build names if {@code reportFailedTargets} is true
 * @param hints null if failed builds have no hints
 * @param fixedCostShare see {@link SimulatedFarm#fixedCostShare}
 * @param testReports see {@link SimulatedFarm#testReports}
 * @param workerSlots the slots of each worker in a simulation, or null for one worker with the whole budget
 * @param passReuse the setting of every queue in a simulation, or null for the default
 */
public record WorkloadHeader(
        String format,
        String name,
        long seed,
        int budget,
        double cancelDelayS,
        double warmupS,
        boolean reportFailedTargets,
        int maxFailedTargets,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Incident> incidents,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<WorkloadControl> controls,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SimulatedHints hints,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double fixedCostShare,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean testReports,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer workerSlots,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PassReuse passReuse) {
    public static final String FORMAT = "workload/1";

    public WorkloadHeader {
        checkFormat(format);
        FieldChecks.requireRange("budget", budget, 1, Integer.MAX_VALUE);
        FieldChecks.requireSeconds("cancel_delay_s", cancelDelayS);
        FieldChecks.requireSeconds("warmup_s", warmupS);
        FieldChecks.requireRange("max_failed_targets", maxFailedTargets, 1, Integer.MAX_VALUE);
        incidents.forEach(incident -> FieldChecks.requirePresent("incidents element", incident));
        incidents = List.copyOf(incidents);
        controls.forEach(control -> FieldChecks.requirePresent("controls element", control));
        controls = List.copyOf(controls);
        if (fixedCostShare != null) {
            FieldChecks.requireFraction("fixed_cost_share", fixedCostShare);
        }
        if (workerSlots != null) {
            FieldChecks.requireRange("worker_slots", workerSlots, 1, Integer.MAX_VALUE);
        }
    }

    /** Creates a header without controls and hints. */
    public WorkloadHeader(
            String format,
            String name,
            long seed,
            int budget,
            double cancelDelayS,
            double warmupS,
            boolean reportFailedTargets,
            int maxFailedTargets,
            List<Incident> incidents) {
        this(
                format,
                name,
                seed,
                budget,
                cancelDelayS,
                warmupS,
                reportFailedTargets,
                maxFailedTargets,
                incidents,
                List.of(),
                null,
                null,
                false,
                null,
                null);
    }

    @JsonCreator
    static WorkloadHeader fromJson(
            @JsonProperty("format") String format,
            @JsonProperty("name") @Nullable String name,
            @JsonProperty("seed") @Nullable Long seed,
            @JsonProperty("budget") @Nullable Integer budget,
            @JsonProperty("cancel_delay_s") @Nullable Double cancelDelayS,
            @JsonProperty("warmup_s") @Nullable Double warmupS,
            @JsonProperty("report_failed_targets") @Nullable Boolean reportFailedTargets,
            @JsonProperty("max_failed_targets") @Nullable Integer maxFailedTargets,
            @JsonProperty("incidents") @Nullable List<Incident> incidents,
            @JsonProperty("controls") @Nullable List<WorkloadControl> controls,
            @JsonProperty("hints") @Nullable SimulatedHints hints,
            @JsonProperty("fixed_cost_share") @Nullable Double fixedCostShare,
            @JsonProperty("test_reports") @Nullable Boolean testReports,
            @JsonProperty("worker_slots") @Nullable Integer workerSlots,
            @JsonProperty("pass_reuse") @Nullable PassReuse passReuse) {
        checkFormat(format);
        return new WorkloadHeader(
                format,
                Objects.requireNonNullElse(name, "workload"),
                FieldChecks.requirePresent("seed", seed),
                FieldChecks.requirePresent("budget", budget),
                FieldChecks.requirePresent("cancel_delay_s", cancelDelayS),
                FieldChecks.requirePresent("warmup_s", warmupS),
                Objects.requireNonNullElse(reportFailedTargets, true),
                Objects.requireNonNullElse(maxFailedTargets, 1),
                Objects.requireNonNullElse(incidents, List.of()),
                Objects.requireNonNullElse(controls, List.of()),
                hints,
                fixedCostShare,
                Objects.requireNonNullElse(testReports, false),
                workerSlots,
                passReuse);
    }

    public SimulatedFarm createFarm() {
        return createFarm(SimulatedFarm.DEFAULT_MAINLINE_CHECK_S);
    }

    public SimulatedFarm createFarm(double mainlineCheckS) {
        return new SimulatedFarm(mainlineCheckS, 0, incidents, hints, fixedCostShare, testReports);
    }

    public WorkloadHeader withBudgetAndSeed(int newBudget, long newSeed) {
        return new WorkloadHeader(
                format,
                name,
                newSeed,
                newBudget,
                cancelDelayS,
                warmupS,
                reportFailedTargets,
                maxFailedTargets,
                incidents,
                controls,
                hints,
                fixedCostShare,
                testReports,
                workerSlots,
                passReuse);
    }

    public WorkloadHeader withControls(List<WorkloadControl> newControls) {
        return new WorkloadHeader(
                format,
                name,
                seed,
                budget,
                cancelDelayS,
                warmupS,
                reportFailedTargets,
                maxFailedTargets,
                incidents,
                newControls,
                hints,
                fixedCostShare,
                testReports,
                workerSlots,
                passReuse);
    }

    private static void checkFormat(@Nullable String format) {
        if (!FORMAT.equals(format)) {
            throw new IllegalArgumentException("format of the header line must be " + FORMAT + ", got " + format);
        }
    }
}
