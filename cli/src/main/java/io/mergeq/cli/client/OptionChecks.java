package io.mergeq.cli.client;

import io.mergeq.api.simulation.FieldChecks;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;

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
}
