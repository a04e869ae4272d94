package io.mergeq.benchmarks.tuning;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.grouping.GroupingParameters;
import java.util.LinkedHashMap;
import java.util.Map;

/** Converts the parameters of the default policy to and from named values. */
final class ParameterValues {
    /** The text that stands for no override. */
    static final String DEFAULT = "default";

    /** Precedes the names of the {@link GroupingParameters}. */
    static final String GROUPING_PREFIX = "grouping_";

    /** The parameters while slots are plentiful, and under overload. */
    record Parameters(PlannerParameters plentiful, GroupingParameters grouping) {}

    private static final ObjectMapper MAPPER = new ObjectMapper();

    private ParameterValues() {}

    /** Returns the default parameters with the {@code overrides}, which have the form {@code name=value,name=value}. */
    static Parameters parseOverrides(String overrides) {
        Map<String, Double> values = toMap(new Parameters(PlannerParameters.DEFAULT, new GroupingParameters()));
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
    static Map<String, Double> toMap(Parameters parameters) {
        Map<String, Double> values = new LinkedHashMap<>();
        MAPPER.valueToTree(parameters.plentiful()).forEachEntry((name, node) -> {
            if (node.isObject()) {
                node.forEachEntry((feature, weight) -> values.put(name + "." + feature, weight.doubleValue()));
            } else {
                values.put(name, node.doubleValue());
            }
        });
        MAPPER.valueToTree(parameters.grouping())
                .forEachEntry((name, node) -> values.put(GROUPING_PREFIX + name, node.doubleValue()));
        return values;
    }

    static Parameters fromMap(Map<String, Double> values) {
        ObjectNode root = MAPPER.createObjectNode();
        ObjectNode grouping = MAPPER.createObjectNode();
        values.forEach((name, value) -> {
            if (name.startsWith(GROUPING_PREFIX)) {
                grouping.put(name.substring(GROUPING_PREFIX.length()), value);
                return;
            }
            int dotIndex = name.indexOf('.');
            (dotIndex < 0 ? root : root.withObjectProperty(name.substring(0, dotIndex)))
                    .put(name.substring(dotIndex + 1), value);
        });
        return new Parameters(
                MAPPER.convertValue(root, PlannerParameters.class),
                MAPPER.convertValue(grouping, GroupingParameters.class));
    }
}
