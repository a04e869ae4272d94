package io.mergeq.api.simulation;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The ground truth of one simulated change. In JSON only {@code duration_s} is required. An invalid value throws an
 * {@link IllegalArgumentException} that starts with the field's JSON name.
 *
 * @param flakeTarget the target that a flake names, or null for one chosen by the flake hash
 * @param durationVariation each build's duration is uniform within this fraction of {@code durationS}
 * @param minFlakeFraction a flake fails after a fraction of the duration that is uniform between this value and 1
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SimulationSpec(
        double durationS,
        double flakeProbability,
        @Nullable String flakeTarget,
        List<Defect> defects,
        double durationVariation,
        double minFlakeFraction,
        SimulationEnvironment environment) {

    public SimulationSpec {
        FieldChecks.requireSeconds("duration_s", durationS);
        FieldChecks.requireFraction("flake_probability", flakeProbability);
        FieldChecks.requireFraction("duration_variation", durationVariation);
        FieldChecks.requireFraction("min_flake_fraction", minFlakeFraction);
        defects.forEach(defect -> FieldChecks.requirePresent("defects element", defect));
        defects = List.copyOf(defects);
    }

    /** Returns the ground truth of a change that belongs to no workload. */
    public static SimulationSpec of(double durationS, double flakeProbability, List<Defect> defects) {
        return new SimulationSpec(durationS, flakeProbability, null, defects, 0, 1, SimulationEnvironment.DEFAULT);
    }

    @JsonCreator
    static SimulationSpec fromJson(
            @JsonProperty("duration_s") @Nullable Double durationS,
            @JsonProperty("flake_probability") @Nullable Double flakeProbability,
            @JsonProperty("flake_target") @Nullable String flakeTarget,
            @JsonProperty("defects") @Nullable List<Defect> defects,
            @JsonProperty("duration_variation") @Nullable Double durationVariation,
            @JsonProperty("min_flake_fraction") @Nullable Double minFlakeFraction,
            @JsonProperty("environment") @Nullable SimulationEnvironment environment) {
        return new SimulationSpec(
                FieldChecks.requirePresent("duration_s", durationS),
                Objects.requireNonNullElse(flakeProbability, 0.0),
                flakeTarget,
                Objects.requireNonNullElse(defects, List.of()),
                Objects.requireNonNullElse(durationVariation, 0.0),
                Objects.requireNonNullElse(minFlakeFraction, 1.0),
                Objects.requireNonNullElse(environment, SimulationEnvironment.DEFAULT));
    }

    /** Checks that {@code flakeTarget} and the target of each defect are among the change's {@code targets}. */
    public void checkTargets(Collection<String> targets) {
        if (flakeTarget != null) {
            requireTarget("simulation.flake_target", flakeTarget, targets);
        }
        for (int index = 0; index < defects.size(); index++) {
            requireTarget(
                    "simulation.defects[" + index + "].target",
                    defects.get(index).target(),
                    targets);
        }
    }

    /** Divides the duration and the cancel delay by {@code speedup}. */
    public SimulationSpec withSpeedup(double speedup) {
        return createCopy(durationS / speedup, defects, environment.withSpeedup(speedup));
    }

    /** Prepends {@code prefix} to the ids that the defects reference. The flake hash keeps the workload's id. */
    public SimulationSpec withIdPrefix(String prefix) {
        return createCopy(
                durationS,
                defects.stream().map(defect -> defect.withIdPrefix(prefix)).toList(),
                environment);
    }

    /** Makes the times of the incidents count from {@code originMs} on the queue's clock. */
    public SimulationSpec withOrigin(long originMs) {
        return withEnvironment(environment.withOrigin(originMs));
    }

    public SimulationSpec withEnvironment(SimulationEnvironment newEnvironment) {
        return createCopy(durationS, defects, newEnvironment);
    }

    private SimulationSpec createCopy(
            double newDurationS, List<Defect> newDefects, SimulationEnvironment newEnvironment) {
        return new SimulationSpec(
                newDurationS,
                flakeProbability,
                flakeTarget,
                newDefects,
                durationVariation,
                minFlakeFraction,
                newEnvironment);
    }

    private static void requireTarget(String field, String target, Collection<String> targets) {
        if (!targets.contains(target)) {
            throw new IllegalArgumentException(field + " must be one of the change's targets, got " + target);
        }
    }
}
