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
 * How the build farm of a workload behaves, whatever it builds.
 *
 * @param mainlineCheckS the duration of a build of the mainline alone
 * @param originMs the start of the workload on the queue's clock, from which the times of {@code incidents} count
 * @param hints null if failed builds have no hints
 * @param fixedCostShare the share of a build that does not grow with the targets of further members, or null for 1
 * @param testReports whether a build reports each failed test when it occurs, and continues after it
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record SimulatedFarm(
        double mainlineCheckS,
        long originMs,
        List<Incident> incidents,
        @Nullable SimulatedHints hints,
        @Nullable Double fixedCostShare,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean testReports) {
    public static final double DEFAULT_MAINLINE_CHECK_S = 1_110;

    public SimulatedFarm {
        FieldChecks.requireSeconds("mainline_check_s", mainlineCheckS);
        incidents.forEach(incident -> FieldChecks.requirePresent("incidents element", incident));
        incidents = List.copyOf(incidents);
        if (fixedCostShare != null) {
            FieldChecks.requireFraction("fixed_cost_share", fixedCostShare);
        }
    }

    @JsonCreator
    static SimulatedFarm fromJson(
            @JsonProperty("mainline_check_s") @Nullable Double mainlineCheckS,
            @JsonProperty("origin_ms") @Nullable Long originMs,
            @JsonProperty("incidents") @Nullable List<Incident> incidents,
            @JsonProperty("hints") @Nullable SimulatedHints hints,
            @JsonProperty("fixed_cost_share") @Nullable Double fixedCostShare,
            @JsonProperty("test_reports") @Nullable Boolean testReports) {
        return new SimulatedFarm(
                Objects.requireNonNullElse(mainlineCheckS, DEFAULT_MAINLINE_CHECK_S),
                Objects.requireNonNullElse(originMs, 0L),
                Objects.requireNonNullElse(incidents, List.of()),
                hints,
                fixedCostShare,
                Objects.requireNonNullElse(testReports, false));
    }

    /** Returns the incidents that are active for a build that is funded at {@code timeMs} on the queue's clock. */
    public List<Incident> listActiveIncidents(long timeMs) {
        return incidents.stream()
                .filter(incident -> incident.isActiveAt((timeMs - originMs) / 1000.0))
                .toList();
    }

    SimulatedFarm withSpeedup(double speedup) {
        return new SimulatedFarm(
                mainlineCheckS / speedup,
                originMs,
                incidents.stream()
                        .map(incident -> incident.withSpeedup(speedup))
                        .toList(),
                hints,
                fixedCostShare,
                testReports);
    }

    SimulatedFarm withOrigin(long newOriginMs) {
        return new SimulatedFarm(mainlineCheckS, newOriginMs, incidents, hints, fixedCostShare, testReports);
    }
}
