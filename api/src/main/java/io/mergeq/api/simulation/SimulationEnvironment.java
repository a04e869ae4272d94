package io.mergeq.api.simulation;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of the build model that come from a workload rather than from a change's {@code simulation} object.
 *
 * @param seed an input of the flake hash
 * @param workloadId the id that the flake hash uses, or null for the id under which the change was submitted
 * @param cancelDelayS how long a cancelled build holds its slot
 * @param maxFailedTargets the most targets that a failed build names; 0 if failed targets are not reported
 * @param targetOrder the targets among which a flake chooses, or empty for the change's targets in sorted order
 * @param farm null if there are no incidents, and a build of the mainline alone takes as long as one of the change
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record SimulationEnvironment(
        long seed,
        @Nullable String workloadId,
        double cancelDelayS,
        int maxFailedTargets,
        List<String> targetOrder,
        @Nullable SimulatedFarm farm) {
    /** The environment of a change that belongs to no workload. */
    public static final SimulationEnvironment DEFAULT = new SimulationEnvironment(0, null, 0, 1, List.of(), null);

    public SimulationEnvironment {
        FieldChecks.requireSeconds("cancel_delay_s", cancelDelayS);
        FieldChecks.requireRange("max_failed_targets", maxFailedTargets, 0, Integer.MAX_VALUE);
        targetOrder.forEach(target -> FieldChecks.requireText("target_order element", target));
        targetOrder = List.copyOf(targetOrder);
    }

    @JsonCreator
    static SimulationEnvironment fromJson(
            @JsonProperty("seed") @Nullable Long seed,
            @JsonProperty("workload_id") @Nullable String workloadId,
            @JsonProperty("cancel_delay_s") @Nullable Double cancelDelayS,
            @JsonProperty("max_failed_targets") @Nullable Integer maxFailedTargets,
            @JsonProperty("target_order") @Nullable List<String> targetOrder,
            @JsonProperty("farm") @Nullable SimulatedFarm farm) {
        return new SimulationEnvironment(
                Objects.requireNonNullElse(seed, DEFAULT.seed),
                workloadId,
                Objects.requireNonNullElse(cancelDelayS, DEFAULT.cancelDelayS),
                Objects.requireNonNullElse(maxFailedTargets, DEFAULT.maxFailedTargets),
                Objects.requireNonNullElse(targetOrder, DEFAULT.targetOrder),
                farm);
    }

    SimulationEnvironment withSpeedup(double speedup) {
        return new SimulationEnvironment(
                seed,
                workloadId,
                cancelDelayS / speedup,
                maxFailedTargets,
                targetOrder,
                farm == null ? null : farm.withSpeedup(speedup));
    }

    SimulationEnvironment withOrigin(long originMs) {
        return new SimulationEnvironment(
                seed,
                workloadId,
                cancelDelayS,
                maxFailedTargets,
                targetOrder,
                farm == null ? null : farm.withOrigin(originMs));
    }
}
