package io.mergeq.cli.simulation;

import io.mergeq.cli.ExitStatus;
import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.workload.Workload;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code mergeq workload generate}. */
@Command(
        name = "generate",
        description = "Generate a workload from a profile or a YAML description. Flags override both.",
        sortOptions = false,
        abbreviateSynopsis = true)
final class GenerateCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..1",
            paramLabel = "LOAD",
            completionCandidates = WorkloadArguments.ProfileNames.class,
            description = "A description file (*.yaml) or a profile: ${COMPLETION-CANDIDATES}. Default: peak.")
    private String loadName = Profile.PEAK.toString();

    @Mixin
    private WorkloadOptions options = new WorkloadOptions();

    private @Nullable CommandSpec spec;

    @Spec
    void setSpec(CommandSpec spec) {
        this.spec = spec;
        LoadFlags.addFlags(spec, parameter -> true);
    }

    @Override
    public Integer call() throws IOException {
        CommandSpec command = Objects.requireNonNull(spec);
        LoadDescription load = WorkloadArguments.getDescription(loadName).withValues(LoadFlags.parseValues(command));
        Workload workload = WorkloadArguments.generateWorkload(load, options.seed);
        options.writeWorkload(workload, command.commandLine().getOut());
        return ExitStatus.SUCCESS;
    }
}
