package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.codehost.github.GitHubHost;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.Token;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq connect}. */
@Command(
        name = "connect",
        description = "Take pull requests from Gitea or GitHub, after checking and configuring the repository.",
        sortOptions = false,
        abbreviateSynopsis = true)
public final class ConnectCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private ConnectOptions options = new ConnectOptions();

    @Option(
            names = "--admin-token-file",
            paramLabel = "FILE",
            description =
                    "The token of a repository administrator, for branch protection and webhooks. It is not stored.")
    private Optional<Path> administratorTokenFile = Optional.empty();

    @Option(names = "--no-webhooks", description = "Neither check nor create webhooks, and rely on polling.")
    private boolean omitsWebhooks;

    @Option(names = "--check", description = "Only report what is missing, and modify nothing.")
    private boolean checksOnly;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel unused = directory.acquireLock()) {
            LocalCluster cluster = LocalCluster.load(directory);
            CoordinatorConfig coordinator =
                    cluster.listNodes(NodeRole.COORDINATOR).get(0).coordinator().orElseThrow();
            RepositoryConfig repository = options.applyOptions(coordinator);
            List<SetupRequirement.Result> requirements =
                    evaluateRequirements(coordinator, repository, new SetupRecord(directory));
            boolean satisfied = requirements.stream().allMatch(SetupRequirement.Result::isSatisfied);
            SetupReport report = satisfied && !checksOnly
                    ? new SetupReport(requirements, true, saveConnection(directory, cluster, repository))
                    : new SetupReport(requirements, false, satisfied ? "The repository is ready." : describeNextStep());
            return report.printReport(output);
        }
    }

    private List<SetupRequirement.Result> evaluateRequirements(
            CoordinatorConfig coordinator, RepositoryConfig repository, SetupRecord setup) throws IOException {
        CodeHostConfig codeHost = repository.codeHost().orElseThrow();
        Optional<Token> administratorToken = administratorTokenFile.map(
                file -> ConnectOptions.readToken("--admin-token-file", file).token());
        try {
            CodeHost host = CodeHosts.createClient(codeHost, repository.landing());
            if (codeHost.isShadow()) {
                host.requireReadAccess();
                return List.of(new SetupRequirement.Result(
                        "the credentials can read pull requests", SetupRequirement.State.OK, null));
            }
            boolean wasLive = coordinator
                    .repository()
                    .flatMap(RepositoryConfig::codeHost)
                    .filter(stored -> !stored.isShadow())
                    .isPresent();
            Supplier<List<SetupRequirement.Result>> evaluation = () -> SetupRequirement.evaluateAll(
                    host.listSetupRequirements(
                            administratorToken,
                            omitsWebhooks ? List.of() : listWebhookUrls(coordinator, codeHost.publicUrl())),
                    !checksOnly,
                    change -> setup.addChange(codeHost, change, wasLive));
            return checksOnly ? evaluation.get() : setup.runSetup(codeHost, evaluation);
        } catch (CodeHostException e) {
            throw createAccessError(codeHost.repository() + " on " + codeHost.url(), e);
        }
    }

    static CommandException createAccessError(String repositoryName, CodeHostException cause) {
        String hint =
                cause.getHttpStatus() == 404 ? "; it does not exist, or the credentials have no access to it: " : ": ";
        return new CommandException(
                cause.getHttpStatus() / 100 == 4 ? ExitStatus.USAGE_ERROR : ExitStatus.UNAVAILABLE,
                "cannot access " + repositoryName + hint + cause.getMessage(),
                cause);
    }

    /** Without a load balancer, every coordinator gets a webhook, so that one of them can be down. */
    private static List<URI> listWebhookUrls(CoordinatorConfig coordinator, URI publicUrl) {
        List<URI> coordinatorUrls =
                coordinator.peers().stream().map(coordinator::getHttpUrl).toList();
        return (coordinatorUrls.contains(publicUrl) ? coordinatorUrls.stream() : Stream.of(publicUrl))
                .map(url -> URI.create(url + WebhookHint.PATH))
                .toList();
    }

    private String describeNextStep() {
        return "The repository is not ready, and the cluster is unchanged. Branches are protected only once all else is satisfied."
                + (administratorTokenFile.isEmpty()
                        ? " With --admin-token-file, this command can check and configure more of these settings."
                        : "");
    }

    /** Writes the configuration of every node, restarts the modified ones, and returns what the operator does next. */
    private static String saveConnection(ClusterDirectory directory, LocalCluster cluster, RepositoryConfig repository)
            throws IOException {
        List<LocalNode> coordinators = cluster.listNodes(NodeRole.COORDINATOR);
        boolean wasInterrupted = cluster.isReconfiguring();
        cluster.beginReconfiguration();
        boolean modified = false;
        for (LocalNode node : coordinators) {
            modified |= new ConnectionWriter(node).writeConnection(repository);
        }
        boolean workersModified = repository.codeHost().orElseThrow().type() == CodeHostConfig.Type.GITHUB
                && (new WorkerReadLimits(directory).writeLimits(GitHubHost.computeWorkerReadLimit(coordinators.size()))
                        || wasInterrupted);
        if (!cluster.isReconfiguring()) {
            return "The connection is saved. Start the coordinators" + (workersModified ? " and the workers" : "")
                    + " with their updated directories.";
        }
        if (workersModified) {
            LocalCluster.stopNodes(cluster.listNodes(NodeRole.WORKER));
        }
        if (wasInterrupted
                || workersModified
                || !coordinators.stream().allMatch(node -> hasSameLandingMode(node, repository))) {
            ConnectionWriter.restartCoordinators(cluster);
        } else if (modified) {
            cluster.restartNodes(coordinators);
        }
        cluster.finishReconfiguration();
        if (repository.isShadow()) {
            return "Connected in shadow mode. Merge as usual, and read 'mergeq shadow-report'.";
        }
        return "Connected. To queue a pull request, add the label "
                + repository.codeHost().orElseThrow().label() + ".";
    }

    /** Returns whether a leader with the loaded configuration of {@code node} may run beside one with {@code repository}. */
    private static boolean hasSameLandingMode(LocalNode node, RepositoryConfig repository) {
        RepositoryConfig stored =
                node.coordinator().flatMap(CoordinatorConfig::repository).orElseThrow();
        return stored.codeHost().isPresent()
                && stored.isShadow() == repository.isShadow()
                && stored.landing().fenceRef().equals(repository.landing().fenceRef());
    }
}
