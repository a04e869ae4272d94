package io.mergeq.cli.node;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.LabelOption;
import io.mergeq.config.WorkerConfig;
import io.mergeq.config.WorkerCredential;
import io.mergeq.worker.WorkerNode;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq worker}. */
@Command(name = "worker", description = "Run one worker in the foreground.")
public final class WorkerCommand implements Callable<Integer> {
    @Mixin
    private NodeRunner runner = new NodeRunner();

    @Mixin
    private LabelOption labels = new LabelOption();

    @Option(names = "--name", paramLabel = "NAME", converter = Converters.Name.class, description = "Overrides name.")
    private Optional<String> name = Optional.empty();

    @Option(
            names = "--slots",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "Overrides slots, the number of builds to run at once.")
    private Optional<Integer> slots = Optional.empty();

    @Override
    public Integer call() throws IOException {
        WorkerConfig stored = WorkerConfig.load(runner.getConfigFile(), name);
        if (WorkerCredential.parseToken(stored.token())
                .filter(credential -> !credential.canOpenSession(stored.name()))
                .isPresent()) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    runner.getConfigFile() + ": the token was not issued to a worker named '" + stored.name()
                            + "'; create a configuration for each worker with 'mergeq cluster add-worker NAME'");
        }
        WorkerConfig config = labels.applyLabels(stored)
                .withSlots(slots.orElse(stored.slots()))
                .withDataDirectory(runner.resolveDataDirectory(stored.dataDirectory()));
        return runner.runNode(config.dataDirectory(), () -> {
            WorkerNode node = WorkerNode.start(config);
            return new NodeRunner.RunningNode(node.getTermination(), node::close);
        });
    }
}
