package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.Credentials;
import io.mergeq.config.PeerTokens;
import io.mergeq.config.Token;
import io.mergeq.config.WorkerConfig;
import io.mergeq.config.WorkerCredential;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq cluster rotate-token}. Nodes that are one step apart accept each other, and a step can be repeated. */
@Command(
        name = "rotate-token",
        description = "Replace the secret of the coordinators and the tokens of all workers, in three steps.")
final class RotateTokenCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Parameters(paramLabel = "STEP", description = "One of ${COMPLETION-CANDIDATES}, in this order.")
    private Step step = Step.BEGIN;

    enum Step {
        BEGIN(
                "The coordinators' files accept a new secret. Once every coordinator has restarted with its file, run the step 'switch'."),
        SWITCH(
                "All files use the new secret. Once every node has restarted with its file and the earlier CI jobs have ended, run the step 'finish'."),
        FINISH("The old secret is invalid once every coordinator has restarted with its file.");

        private final String advice;

        Step(String advice) {
            this.advice = advice;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    record Result(List<String> restartedNodes, String message) {}

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel unused = directory.acquireLock()) {
            LocalCluster cluster = LocalCluster.load(directory);
            List<LocalNode> nodes = new ArrayList<>(cluster.listNodes(NodeRole.COORDINATOR));
            Credentials credentials = directory.loadCoordinatorCredentials().get(0);
            if (credentials.sharedWorkerTokenHash().isPresent()) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR,
                        "credentials.worker_token_sha256 would stay valid; first replace the workers' shared token, as the upgrade steps describe");
            }
            PeerTokens tokens = applyStep(credentials.peerTokens());
            for (LocalNode node : nodes) {
                new ConfigEditor(NodeRole.COORDINATOR.getConfigFile(node.directory()))
                        .updateCoordinator(config -> config.withPeerTokens(tokens));
            }
            if (step == Step.SWITCH) {
                List<Path> files = reissueWorkerTokens(directory);
                cluster.listNodes(NodeRole.WORKER).stream()
                        .filter(worker -> files.contains(NodeRole.WORKER.getConfigFile(worker.directory())))
                        .forEach(nodes::add);
            }
            boolean hasNoOldSecret =
                    step == Step.FINISH && credentials.peerTokens().previous().isEmpty();
            Result result = new Result(
                    cluster.restartNodes(nodes),
                    hasNoOldSecret
                            ? "The files have no old secret, so none was removed. To replace the current secret, run the step 'begin'."
                            : step.advice);
            output.printResult(result, writer -> {
                result.restartedNodes().forEach(name -> writer.println("Restarted " + name));
                writer.println(result.message());
            });
            return ExitStatus.SUCCESS;
        }
    }

    private PeerTokens applyStep(PeerTokens tokens) {
        return switch (step) {
            case BEGIN -> {
                requireCompletedStep(Step.FINISH, tokens.previous().isEmpty());
                yield new PeerTokens(
                        tokens.current(), tokens.next().or(() -> Optional.of(Token.generate())), Optional.empty());
            }
            case SWITCH -> {
                requireCompletedStep(
                        Step.BEGIN, tokens.next().or(tokens::previous).isPresent());
                yield tokens.next()
                        .map(next -> new PeerTokens(next, Optional.empty(), Optional.of(tokens.current())))
                        .orElse(tokens);
            }
            case FINISH -> {
                requireCompletedStep(Step.SWITCH, tokens.next().isEmpty());
                yield PeerTokens.of(tokens.current());
            }
        };
    }

    private void requireCompletedStep(Step earlierStep, boolean isCompleted) {
        if (!isCompleted) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "run the step '" + earlierStep + "' before the step '" + step + "'");
        }
    }

    /** Signs each valid token of a worker or CI system with the current secret, and returns their files. */
    private static List<Path> reissueWorkerTokens(ClusterDirectory directory) throws IOException {
        Credentials credentials = directory.loadCoordinatorCredentials().get(0);
        List<Path> files = new ArrayList<>();
        for (Path file : directory.listWorkerConfigFiles()) {
            WorkerConfig config = WorkerConfig.load(file);
            Optional<WorkerCredential> credential = credentials
                    .findSignedCredential(config.token().value())
                    .filter(signed -> !credentials.isRevoked(signed));
            if (credential.isPresent()) {
                Token token = credential.get().createToken(credentials.peerToken());
                new ConfigEditor(file).updateWorker(stored -> stored.withIdentity(stored.name(), token));
                files.add(file);
            }
        }
        return files;
    }
}
