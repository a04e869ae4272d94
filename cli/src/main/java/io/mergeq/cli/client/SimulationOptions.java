package io.mergeq.cli.client;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.FieldChecks;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.cli.OptionChecks;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Option;

/** The options of {@code mergeq submit} that describe a simulated build. */
final class SimulationOptions {
    @Option(
            names = {"--duration-s", "--duration"},
            paramLabel = "SECONDS",
            description = "The duration of each simulated build. Default: 5.")
    private double durationS = 5;

    @Option(
            names = "--failure-probability",
            paramLabel = "P",
            description =
                    "The probability that the change has a defect, which fails every build of its first target. Default: 0.")
    private double failureProbability;

    @Option(
            names = "--flake-probability",
            paramLabel = "P",
            description = "The probability that a build fails without a defect. Default: 0.")
    private double flakeProbability;

    /** Draws the defect from {@code id}, so that repeating a command with the same id submits the same content. */
    SimulationSpec createSimulation(String id, List<String> targets) {
        OptionChecks.checkRange("--duration-s", durationS, 0, FieldChecks.MAX_SECONDS);
        OptionChecks.checkRange("--failure-probability", failureProbability, 0, 1);
        OptionChecks.checkRange("--flake-probability", flakeProbability, 0, 1);
        boolean isDefective = new SplittableRandom(id.hashCode()).nextDouble() < failureProbability;
        return SimulationSpec.of(
                durationS, flakeProbability, isDefective ? List.of(Defect.of(Collections.min(targets))) : List.of());
    }
}
