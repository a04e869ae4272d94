package io.mergeq.api.simulation;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A cause of build failures on one target.
 *
 * @param with the id of a change that must be in the tree for the defect to be active: a semantic conflict
 * @param without the id of a change that must not be in the tree for the defect to be active: a prerequisite
 * @param detectFraction the fraction of the build's duration after which the build fails
 * @param probability for an intermittent defect, the share of builds in which it is active while its change is pending
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Defect(
        String target,
        @Nullable String with,
        @Nullable String without,
        double detectFraction,
        @Nullable Double probability) {
    public Defect {
        FieldChecks.requireText("target", target);
        FieldChecks.requireFraction("detect_fraction", detectFraction);
        if (probability != null) {
            FieldChecks.requireFraction("probability", probability);
        }
    }

    /** Creates a defect that is not intermittent. */
    public Defect(String target, @Nullable String with, @Nullable String without, double detectFraction) {
        this(target, with, without, detectFraction, null);
    }

    /** Returns a defect that is always active and is detected at the end of the build. */
    public static Defect of(String target) {
        return new Defect(target, null, null, 1);
    }

    @JsonCreator
    static Defect fromJson(
            @JsonProperty("target") String target,
            @JsonProperty("with") @Nullable String with,
            @JsonProperty("without") @Nullable String without,
            @JsonProperty("detect_fraction") @Nullable Double detectFraction,
            @JsonProperty("probability") @Nullable Double probability) {
        return new Defect(target, with, without, Objects.requireNonNullElse(detectFraction, 1.0), probability);
    }

    /** Returns whether the defect is active in a tree that holds its change and the ids that {@code isInTree} accepts. */
    public boolean isActiveIn(Predicate<String> isInTree) {
        return (with == null || isInTree.test(with)) && (without == null || !isInTree.test(without));
    }

    Defect withIdPrefix(String prefix) {
        return new Defect(
                target,
                with == null ? null : prefix + with,
                without == null ? null : prefix + without,
                detectFraction,
                probability);
    }
}
