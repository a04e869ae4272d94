package io.mergeq.cli.cluster;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergeq.api.QueueDetail;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.PendingStatuses;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.RepositoryUrls;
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
    private static final String CI_REMAINDER =
            "\nThe queue no longer reads the CI. If 'mergeq ci runs' lists runs, let them end, release them with 'mergeq ci release', and delete their branches.";

    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Option(
            names = "--admin-token-file",
            paramLabel = "FILE",
            description = "The token of a repository administrator. Shadow mode needs none. It is not stored.")
    private Optional<Path> administratorTokenFile = Optional.empty();

    @Option(
            names = "--repository",
            paramLabel = "URL",
            converter = Converters.RepositoryUrl.class,
            description = "Remove this further repository with its queues, which must have no pending change.")
    private Optional<String> repositoryUrl = Optional.empty();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel unused = directory.acquireLock()) {
            SelectedRepository selected = SelectedRepository.select(directory, repositoryUrl);
            LocalCluster cluster = selected.cluster();
            List<RepositoryConfig> repositories = selected.listCoordinators().stream()
                    .filter(node -> node.coordinator()
                            .flatMap(CoordinatorConfig::repository)
                            .isPresent())
                    .map(selected::loadConfig)
                    .toList();
            Optional<CodeHostConfig> host = repositories.stream()
                    .flatMap(repository -> repository.codeHost().stream())
                    .findFirst();
            SetupRecord setup = new SetupRecord(directory);
            setup.recordInterruption();
            List<SetupRecord.Entry> entries =
                    repositories.isEmpty() ? setup.readEntries() : selectEntries(setup.readEntries(), selected, host);
            boolean isConnected = host.isPresent() || (selected.furtherUrl().isEmpty() && cluster.isReconfiguring());
            if (!isConnected && entries.isEmpty()) {
                return new SetupReport(
                                List.of(),
                                true,
                                selected.furtherUrl().isEmpty()
                                        ? "The cluster has no code host."
                                        : "The repository is not connected.")
                        .printReport(output);
            }
            Map<String, JsonClient> clientsByUrl = Maps.toMap(
                    Lists.transform(entries, SetupRecord.Entry::repositoryUrl), this::createAdministratorClient);

            // The queue stops writing to the host before it loses its permissions there.
            String nextStep = !isConnected
                    ? ""
                    : selected.furtherUrl().isEmpty() ? removeConnection(selected) : removeRepository(selected);
            List<SetupRequirement.Result> results = new ArrayList<>();
            repositories.stream()
                    .filter(repository -> repository.codeHost().isPresent() && !repository.isShadow())
                    .findFirst()
                    .flatMap(DisconnectCommand::endPendingStatuses)
                    .ifPresent(results::add);
            List<SetupRecord.Entry> remaining = new ArrayList<>();
            for (SetupRecord.Entry entry : Lists.reverse(entries)) {
                SetupRequirement.Result result =
                        entry.change().undoChange(Objects.requireNonNull(clientsByUrl.get(entry.repositoryUrl())));
                results.add(result);
                if (result.state() == SetupRequirement.State.UNKNOWN) {
                    remaining.add(entry);
                }
            }
            setup.writeEntries(setup.readEntries().stream()
                    .filter(entry -> !entries.contains(entry) || remaining.contains(entry))
                    .toList());
            boolean wasLive = host.filter(config -> !config.isShadow()).isPresent();
            if (wasLive && entries.isEmpty()) {
                results.add(new SetupRequirement.Result(
                        SetupRecord.UNRECORDED_CHANGES.description(),
                        SetupRequirement.State.MISSING,
                        setup.getFile() + " has no record of them"));
            }
            return new SetupReport(
                            results,
                            true,
                            "Disconnected." + nextStep + describeRemainder(wasLive, results)
                                    + (repositories.stream()
                                                    .anyMatch(repository ->
                                                            repository.ci().isPresent())
                                            ? CI_REMAINDER
                                            : ""))
                    .printReport(output);
        }
    }

    /** Replaces the statuses that nobody will update. Returns a result only if that fails. */
    private static Optional<SetupRequirement.Result> endPendingStatuses(RepositoryConfig repository) {
        try {
            PendingStatuses.cancelAll(
                    CodeHosts.createClient(repository.codeHost().orElseThrow(), repository.landing()));
            return Optional.empty();
        } catch (CodeHostException e) {
            return Optional.of(new SetupRequirement.Result(
                    "the authors of the labelled pull requests know that mergeq will not land them",
                    SetupRequirement.State.MISSING,
                    e.getMessage()));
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

    /** The cluster's own repository also takes the entries of failed or interrupted commands, which belong to no connection. */
    private static List<SetupRecord.Entry> selectEntries(
            List<SetupRecord.Entry> entries, SelectedRepository selected, Optional<CodeHostConfig> host) {
        Set<String> otherUrls = selected.listOtherHosts().stream()
                .map(CodeHostConfig::getRepositoryApiUrl)
                .collect(Collectors.toSet());
        return entries.stream()
                .filter(entry -> !otherUrls.contains(entry.repositoryUrl()))
                .filter(entry -> selected.furtherUrl()
                        .map(url -> RepositoryUrls.computePathKey(
                                host.map(CodeHostConfig::getRepositoryApiUrl).orElse(url)))
                        .map(RepositoryUrls.computePathKey(entry.repositoryUrl())::equals)
                        .orElse(true))
                .toList();
    }

    /** Its queues go first, because without the connection they would land branches without a review. */
    private static String removeRepository(SelectedRepository selected) throws IOException {
        List<QueueDetail> queues = selected.findQueues()
                .orElseThrow(() -> new CommandException(
                        ExitStatus.UNAVAILABLE,
                        "the cluster does not answer, and must be running to remove the repository's queues"));
        for (QueueDetail queue : queues) {
            if (queue.pendingCount() > 0) {
                throw new CommandException(
                        ExitStatus.NEGATIVE_RESULT,
                        "queue " + queue.name() + " has " + queue.pendingCount()
                                + " pending changes; remove their labels, or wait for their verdicts");
            }
        }
        queues.stream()
                .filter(queue -> queue.parent() == null)
                .forEach(queue -> selected.createClient().getQueues().removeQueue(queue.name()));
        for (LocalNode node : selected.listCoordinators()) {
            new ConnectionWriter(selected, node).removeConnection();
        }
        return selected.isRunningLocally()
                ? ""
                : " Delete its file in " + RepositoryCatalog.DIRECTORY_NAME + "/ on each coordinator's machine.";
    }

    /** Returns what the operator does next. */
    private static String removeConnection(SelectedRepository selected) throws IOException {
        LocalCluster cluster = selected.cluster();
        List<LocalNode> coordinators = cluster.listNodes(NodeRole.COORDINATOR);
        cluster.beginReconfiguration();
        for (LocalNode node : coordinators) {
            new ConnectionWriter(selected, node).removeConnection();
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
