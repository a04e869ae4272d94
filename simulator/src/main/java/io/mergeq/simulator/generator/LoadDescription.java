package io.mergeq.simulator.generator;

import io.mergeq.config.ConfigException;
import io.mergeq.config.YamlSection;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * The statistical description of a load.
 *
 * @param values the parameters that are set; the others have their defaults
 */
public record LoadDescription(String name, Map<LoadParameter, Double> values) {
    private static final String FORMAT = "mergeq-load/1";

    public LoadDescription {
        values = Map.copyOf(values);
        values.forEach(LoadParameter::checkValue);
    }

    /** Reads a YAML description. Any error is a {@link ConfigException} with the file, line and field. */
    public static LoadDescription readFile(Path file) {
        return YamlSection.readFile(file, FORMAT, section -> {
            String name = section.findValue("name", Function.identity()).orElse(String.valueOf(file.getFileName()));
            Profile profile = section.findValue("profile", Profile::parseName).orElse(Profile.PEAK);
            Map<LoadParameter, Double> values =
                    new HashMap<>(profile.getDescription().values());
            for (LoadParameter parameter : LoadParameter.values()) {
                section.findValue(parameter.getFieldName(), parameter::parseValue)
                        .ifPresent(value -> values.put(parameter, value));
            }
            return new LoadDescription(name, values);
        });
    }

    public LoadDescription withValue(LoadParameter parameter, double value) {
        return withValues(Map.of(parameter, value));
    }

    public LoadDescription withValues(Map<LoadParameter, Double> overrides) {
        Map<LoadParameter, Double> merged = new HashMap<>(values);
        merged.putAll(overrides);
        return new LoadDescription(name, merged);
    }

    public double getValue(LoadParameter parameter) {
        return values.getOrDefault(parameter, parameter.getDefaultValue());
    }

    public int getInteger(LoadParameter parameter) {
        return (int) getValue(parameter);
    }
}
