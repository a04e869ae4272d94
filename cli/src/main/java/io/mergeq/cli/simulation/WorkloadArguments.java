package io.mergeq.cli.simulation;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Supplier;

/** Interprets the arguments that name a profile or a description file. */
final class WorkloadArguments {
    private WorkloadArguments() {}

    /** Returns the description that {@code argument} names, if it is a profile or ends in .yaml or .yml. */
    static Optional<LoadDescription> findDescription(String argument) {
        if (argument.matches("(?i).*\\.ya?ml")) {
            return Optional.of(LoadDescription.readFile(Path.of(argument)));
        }
        return Profile.findByName(argument).map(Profile::getDescription);
    }

    static LoadDescription getDescription(String argument) {
        return findDescription(argument).orElseThrow(() -> createUnknownNameError(argument, "a *.yaml file"));
    }

    static CommandException createUnknownNameError(String argument, String expectedFile) {
        return new CommandException(
                ExitStatus.USAGE_ERROR,
                "'" + argument + "' is neither " + expectedFile + " nor one of the profiles "
                        + Arrays.toString(Profile.values()));
    }

    static Workload generateWorkload(LoadDescription load, long seed) {
        return reportInvalidLoad(load, () -> WorkloadGenerator.generateWorkload(load, seed));
    }

    /** Runs {@code action}, and turns its rejection of the parameters of {@code load} into a usage error. */
    static <T> T reportInvalidLoad(LoadDescription load, Supplier<T> action) {
        try {
            return action.get();
        } catch (IllegalArgumentException exception) {
            throw new CommandException(ExitStatus.USAGE_ERROR, load.name() + ": " + exception.getMessage(), exception);
        }
    }

    /** The names of the profiles, for help text. */
    static final class ProfileNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Arrays.stream(Profile.values()).map(Profile::toString).iterator();
        }
    }
}
