package io.mergeq.cli.simulation;

import io.mergeq.simulator.generator.LoadParameter;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Gives a command one flag per {@link LoadParameter}, and reads such flags. */
final class LoadFlags {
    private LoadFlags() {}

    static void addFlags(CommandSpec command, Predicate<LoadParameter> isIncluded) {
        for (LoadParameter parameter :
                Stream.of(LoadParameter.values()).filter(isIncluded).toList()) {
            command.addOption(OptionSpec.builder(getFlagName(parameter))
                    .type(String.class)
                    .paramLabel(parameter.getTypeName())
                    .description(parameter.getSummary() + " (peak: " + parameter.formatDefaultValue() + ").")
                    .build());
        }
    }

    /** Returns the parameters whose flags the command line of {@code command} sets. */
    static Map<LoadParameter, Double> parseValues(CommandSpec command) {
        Map<LoadParameter, Double> values = new EnumMap<>(LoadParameter.class);
        for (LoadParameter parameter : LoadParameter.values()) {
            String flag = getFlagName(parameter);
            OptionSpec option = command.commandLine().getParseResult().matchedOption(flag);
            if (option != null && option.getValue() instanceof String text) {
                try {
                    values.put(parameter, parameter.parseValue(text));
                } catch (IllegalArgumentException exception) {
                    throw new ParameterException(
                            command.commandLine(), flag + ": " + exception.getMessage(), exception);
                }
            }
        }
        return values;
    }

    private static String getFlagName(LoadParameter parameter) {
        return "--" + parameter.getFieldName().replace('_', '-');
    }
}
