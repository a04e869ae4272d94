package io.mergeq.cli.client;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the changes of a period. */
final class PeriodOptions {
    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = Converters.PastTimeMs.class,
            description = "Cover the changes that became final since TIME, such as 12h, 7d or 2027-01-31 (UTC).")
    @Nullable
    Long sinceMs;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = Converters.PastTimeMs.class,
            description = "Cover the changes that became final before TIME.")
    @Nullable
    Long untilMs;

    boolean isSet() {
        return sinceMs != null || untilMs != null;
    }

    void checkOrder() {
        if (sinceMs != null && untilMs != null && untilMs < sinceMs) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "--until must not precede --since");
        }
    }
}
