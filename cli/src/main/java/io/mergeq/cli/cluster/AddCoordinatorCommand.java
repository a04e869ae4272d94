package io.mergeq.cli.cluster;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq cluster add-coordinator}. */
@Command(name = "add-coordinator", description = "Add a coordinator to a running cluster.")
final class AddCoordinatorCommand implements Callable<Integer> {
    @Mixin
    private NewCoordinatorOptions options = new NewCoordinatorOptions();

    @Override
    public Integer call() throws IOException {
        return options.addCoordinator(null);
    }
}
