package io.mergeq.cli.client;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import java.util.List;
import picocli.CommandLine;

/** Checks that the options of {@code mergeq submit} describe either a branch or a simulated change. */
final class SubmitOptionChecks {
    private static final List<String> SIMULATION_OPTIONS = List.of(
            "--targets",
            "--title",
            "--author",
            "--parent",
            "--lines-changed",
            "--duration-s",
            "--failure-probability",
            "--flake-probability");

    private SubmitOptionChecks() {}

    static void checkOptions(CommandLine.ParseResult options) {
        if (options.hasMatchedOption("--ref")) {
            for (String option : SIMULATION_OPTIONS) {
                if (options.hasMatchedOption(option)) {
                    throw new CommandException(
                            ExitStatus.USAGE_ERROR,
                            option
                                    + " describes a simulated change; with --ref, the server reads the change from the repository");
                }
            }
        } else if (options.hasMatchedOption("--expected-commit")) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "--expected-commit requires --ref");
        } else if (!options.hasMatchedOption("--targets")) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "--ref is required, or --targets for a simulated change (see 'mergeq submit --help')");
        }
    }
}
