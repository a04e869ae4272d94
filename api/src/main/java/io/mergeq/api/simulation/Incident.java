package io.mergeq.api.simulation;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A period in which builds fail through no fault of a change.
 *
 * @param target the broken target, or null for an outage that fails every build and names no target
 * @param detectFraction the fraction of a build's duration after which the build fails
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Incident(double startS, double endS, @Nullable String target, double detectFraction) {
    public Incident {
        FieldChecks.requireSeconds("start_s", startS);
        FieldChecks.requireRange("end_s", endS, startS, FieldChecks.MAX_SECONDS);
        if (target != null) {
            FieldChecks.requireText("target", target);
        }
        FieldChecks.requireFraction("detect_fraction", detectFraction);
    }

    @JsonCreator
    static Incident fromJson(
            @JsonProperty("start_s") @Nullable Double startS,
            @JsonProperty("end_s") @Nullable Double endS,
            @JsonProperty("target") @Nullable String target,
            @JsonProperty("detect_fraction") @Nullable Double detectFraction) {
        return new Incident(
                FieldChecks.requirePresent("start_s", startS),
                FieldChecks.requirePresent("end_s", endS),
                target,
                Objects.requireNonNullElse(detectFraction, 1.0));
    }

    boolean isActiveAt(double timeS) {
        return startS <= timeS && timeS < endS;
    }

    Incident withSpeedup(double speedup) {
        return new Incident(startS / speedup, endS / speedup, target, detectFraction);
    }
}
