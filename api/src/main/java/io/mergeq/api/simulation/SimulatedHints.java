package io.mergeq.api.simulation;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How often the errors of a simulated build point to a change.
 *
 * @param rate the fraction of defects whose failures have a hint
 * @param errorRate the fraction of those hints that name a change which is not the cause
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record SimulatedHints(double rate, double errorRate) {
    public SimulatedHints {
        FieldChecks.requireFraction("rate", rate);
        FieldChecks.requireFraction("error_rate", errorRate);
    }

    @JsonCreator
    static SimulatedHints fromJson(
            @JsonProperty("rate") @Nullable Double rate, @JsonProperty("error_rate") @Nullable Double errorRate) {
        return new SimulatedHints(FieldChecks.requirePresent("rate", rate), Objects.requireNonNullElse(errorRate, 0.0));
    }
}
