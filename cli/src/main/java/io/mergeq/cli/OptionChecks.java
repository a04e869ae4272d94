package io.mergeq.cli;

import io.mergeq.api.simulation.FieldChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Checks of option values. */
public final class OptionChecks {
    private OptionChecks() {}

    /** Throws a usage error that names {@code option} unless {@code value} is within the inclusive range. */
    public static void checkRange(String option, double value, double minimum, double maximum) {
        try {
            FieldChecks.requireRange(option, value, minimum, maximum);
        } catch (IllegalArgumentException e) {
            throw new CommandException(ExitStatus.USAGE_ERROR, String.valueOf(e.getMessage()), e);
        }
    }

    /** Returns whether both paths name one file, which need not exist. */
    public static boolean isSameFile(Path first, Path second) throws IOException {
        return (Files.exists(first) && Files.exists(second))
                ? Files.isSameFile(first, second)
                : first.toAbsolutePath()
                        .normalize()
                        .equals(second.toAbsolutePath().normalize());
    }
}
