package io.mergeq.cli.cluster;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Token;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq disconnect}. */
@Command(name = "disconnect", description = "Stop taking pull requests, and undo what 'mergeq connect' configured.")
public final class DisconnectCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Option(
            names = "--admin-token-file",
            paramLabel = "FILE",
            description = "The token of a repository administrator. Shadow mode needs none. It is not stored.")
    private Optional<Path> administratorTokenFile = Optional.empty();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel unused = directory.acquireLock()) {
            LocalCluster cluster = LocalCluster.load(directory);
            Optional<CodeHostConfig> host = cluster.listNodes(NodeRole.COORDINATOR).stream()
                    .flatMap(node -> node.coordinator().flatMap(CoordinatorConfig::repository).stream())
                    .flatMap(repository -> repository.codeHost().stream())
                    .findFirst();
            SetupRecord setup = new SetupRecord(directory);
            setup.recordInterruption();
            List<SetupRecord.Entry> entries = setup.readEntries();
            boolean isConnected = host.isPresent() || cluster.isReconfiguring();
            if (!isConnected && entries.isEmpty()) {
                return new SetupReport(List.of(), true, "The cluster has no code host.").printReport(output);
            }
            Map<String, JsonClient> clientsByUrl = Maps.toMap(
                    Lists.transform(entries, SetupRecord.Entry::repositoryUrl), this::createAdministratorClient);

            // The queue stops writing to the host before it loses its permissions there.
            String nextStep = isConnected ? removeConnection(cluster) : "";
            List<SetupRequirement.Result> results = new ArrayList<>();
            List<SetupRecord.Entry> remaining = new ArrayList<>();
            for (SetupRecord.Entry entry : Lists.reverse(entries)) {
                SetupRequirement.Result result =
                        entry.change().undoChange(Objects.requireNonNull(clientsByUrl.get(entry.repositoryUrl())));
                results.add(result);
                if (result.state() == SetupRequirement.State.UNKNOWN) {
                    remaining.add(entry);
                }
            }
            setup.writeEntries(Lists.reverse(remaining));
            boolean wasLive = host.filter(config -> !config.isShadow()).isPresent();
            if (wasLive && entries.isEmpty()) {
                results.add(new SetupRequirement.Result(
                        SetupRecord.UNRECORDED_CHANGES.description(),
                        SetupRequirement.State.MISSING,
                        setup.getFile() + " has no record of them"));
            }
            return new SetupReport(results, true, "Disconnected." + nextStep + describeRemainder(wasLive, results))
                    .printReport(output);
        }
    }

    /** A host answers 404 both for a deleted resource and for a repository that the token cannot see, so this reads the repository. */
    private JsonClient createAdministratorClient(String repositoryUrl) {
        Token token = ConnectOptions.readToken(
                        "--admin-token-file",
                        administratorTokenFile.orElseThrow(() -> new CommandException(
                                ExitStatus.USAGE_ERROR,
                                "--admin-token-file is required to undo the settings of " + repositoryUrl)))
                .token();
        JsonClient client = new JsonClient(repositoryUrl, token::value);
        try {
            if (!client.getJson("").at("/permissions/admin").asBoolean()) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR,
                        "--admin-token-file is not that of an administrator of " + repositoryUrl);
            }
            return client;
        } catch (CodeHostException e) {
            throw ConnectCommand.createAccessError(repositoryUrl, e);
        }
    }

    /** Returns what the operator does next. */
    private static String removeConnection(LocalCluster cluster) throws IOException {
        List<LocalNode> coordinators = cluster.listNodes(NodeRole.COORDINATOR);
        cluster.beginReconfiguration();
        for (LocalNode node : coordinators) {
            new ConnectionWriter(node).removeConnection();
        }
        if (!cluster.isReconfiguring()) {
            return " Start the coordinators with their updated directories.";
        }
        ConnectionWriter.restartCoordinators(cluster);
        cluster.finishReconfiguration();
        return "";
    }

    private static String describeRemainder(boolean wasLive, List<SetupRequirement.Result> results) {
        Set<SetupRequirement.State> states =
                results.stream().map(SetupRequirement.Result::state).collect(Collectors.toSet());
        return (states.contains(SetupRequirement.State.MISSING)
                        ? " Establish what is MISSING on the host yourself."
                        : "")
                + (states.contains(SetupRequirement.State.UNKNOWN)
                        ? " Run this command again for what is UNKNOWN."
                        : "")
                + "\nThese remain: " + (wasLive ? "landed commits, statuses and comments; " : "")
                + "the account or App that you created, with its credentials and any OAuth application; and the cluster's merge method,"
                + " committer, signing key and rate limits.";
    }
}
