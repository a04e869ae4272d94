package io.mergeq.cli.cluster;

import io.mergeq.cli.Converters;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq cluster replace-coordinator}. */
@Command(name = "replace-coordinator", description = "Replace a coordinator of a running cluster with a new one.")
final class ReplaceCoordinatorCommand implements Callable<Integer> {
    @Mixin
    private NewCoordinatorOptions options = new NewCoordinatorOptions();

    @Parameters(
            paramLabel = "NAME",
            converter = Converters.Name.class,
            description = "The coordinator to remove. It may be dead.")
    private String name = "";

    @Override
    public Integer call() throws IOException {
        return options.addCoordinator(name);
    }
}
