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
 * @param distributions the parameters that are drawn for each seed instead
 */
public record LoadDescription(
        String name, Map<LoadParameter, Double> values, Map<LoadParameter, ValueDistribution> distributions) {
    private static final String FORMAT = "mergeq-load/1";

    public LoadDescription {
        values = Map.copyOf(values);
        values.forEach(LoadParameter::checkValue);
        distributions = Map.copyOf(distributions);
    }

    /** Reads a YAML description. Any error is a {@link ConfigException} with the file, line and field. */
    public static LoadDescription readFile(Path file) {
        return YamlSection.readFile(file, FORMAT, section -> {
            String name = section.findValue("name", Function.identity()).orElse(String.valueOf(file.getFileName()));
            Profile profile = section.findValue("profile", Profile::parseName).orElse(Profile.PEAK);
            Map<LoadParameter, Double> values = new HashMap<>();
            for (LoadParameter parameter : LoadParameter.values()) {
                section.findValue(parameter.getFieldName(), parameter::parseValue)
                        .ifPresent(value -> values.put(parameter, value));
            }
            return profile.getDescription().withName(name).withValues(values);
        });
    }

    public LoadDescription withValue(LoadParameter parameter, double value) {
        return withValues(Map.of(parameter, value));
    }

    public LoadDescription withValues(Map<LoadParameter, Double> overrides) {
        Map<LoadParameter, Double> merged = new HashMap<>(values);
        merged.putAll(overrides);
        Map<LoadParameter, ValueDistribution> remaining = new HashMap<>(distributions);
        remaining.keySet().removeAll(overrides.keySet());
        return new LoadDescription(name, merged, remaining);
    }

    public LoadDescription withName(String newName) {
        return new LoadDescription(newName, values, distributions);
    }

    /** Returns the description for {@code seed}, which has no distributions. Fixing one parameter changes no other's draw. */
    public LoadDescription drawValues(long seed) {
        Map<LoadParameter, Double> drawn = new HashMap<>();
        distributions.forEach((parameter, distribution) -> drawn.put(
                parameter,
                distribution.getValue(new Sampler(seed, parameter.name().hashCode()).drawUniform(0, 1))));
        return withValues(drawn);
    }

    /** Returns the value of {@code parameter}, or the median of its distribution. */
    public double getValue(LoadParameter parameter) {
        ValueDistribution distribution = distributions.get(parameter);
        return distribution != null
                ? distribution.getValue(0.5)
                : values.getOrDefault(parameter, parameter.getDefaultValue());
    }

    public int getInteger(LoadParameter parameter) {
        return (int) getValue(parameter);
    }
}
