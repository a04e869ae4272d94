package io.mergeq.benchmarks.tuning;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import io.mergeq.planner.PlannerParameters;
import java.util.LinkedHashMap;
import java.util.Map;

/** Converts {@link PlannerParameters} to and from named values. */
final class ParameterValues {
    /** The text that stands for no override. */
    static final String DEFAULT = "default";

    private static final ObjectMapper MAPPER = new ObjectMapper();

    private ParameterValues() {}

    /** Returns the default parameters with the {@code overrides}, which have the form {@code name=value,name=value}. */
    static PlannerParameters parseOverrides(String overrides) {
        Map<String, Double> values = toMap(PlannerParameters.DEFAULT);
        if (!overrides.equals(DEFAULT)) {
            Splitter.on(',').withKeyValueSeparator('=').split(overrides).forEach((name, value) -> {
                if (values.replace(name, Double.valueOf(value)) == null) {
                    throw new IllegalArgumentException(
                            "unknown parameter " + name + "; expected one of " + values.keySet());
                }
            });
        }
        return fromMap(values);
    }

    /** Returns whether {@code name}, such as {@code path.age}, names one of the {@code FeatureWeights}. */
    static boolean isFeatureWeight(String name) {
        return name.contains(".");
    }

    /** Returns a mutable map in the order of the record's components. */
    static Map<String, Double> toMap(PlannerParameters parameters) {
        Map<String, Double> values = new LinkedHashMap<>();
        MAPPER.valueToTree(parameters).forEachEntry((name, node) -> {
            if (node.isObject()) {
                node.forEachEntry((feature, weight) -> values.put(name + "." + feature, weight.doubleValue()));
            } else {
                values.put(name, node.doubleValue());
            }
        });
        return values;
    }

    static PlannerParameters fromMap(Map<String, Double> values) {
        ObjectNode root = MAPPER.createObjectNode();
        values.forEach((name, value) -> {
            int dotIndex = name.indexOf('.');
            (dotIndex < 0 ? root : root.withObjectProperty(name.substring(0, dotIndex)))
                    .put(name.substring(dotIndex + 1), value);
        });
        return MAPPER.convertValue(root, PlannerParameters.class);
    }
}
