package io.mergeq.cli.node;

import io.mergeq.cli.Converters;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.CoordinatorNode;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq coordinator}. */
@Command(name = "coordinator", description = "Run one coordinator in the foreground.")
public final class CoordinatorCommand implements Callable<Integer> {
    @Mixin
    private NodeRunner runner = new NodeRunner();

    @Override
    public Integer call() throws IOException {
        CoordinatorConfig stored = CoordinatorConfig.load(runner.getConfigFile(), Converters::parsePolicyName);
        CoordinatorConfig config = stored.withDataDirectory(runner.resolveDataDirectory(stored.dataDirectory()));
        return runner.runNode(config.dataDirectory(), () -> {
            CoordinatorNode node = CoordinatorNode.start(config, Optional.of(runner.getConfigFile()));
            return new NodeRunner.RunningNode(node.getTermination(), node::close);
        });
    }
}
