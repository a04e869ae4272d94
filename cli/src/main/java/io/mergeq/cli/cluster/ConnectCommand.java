package io.mergeq.cli.cluster;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueNames;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.codehost.QueueBranch;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.codehost.ci.CiSetup;
import io.mergeq.codehost.github.GitHubHost;
import io.mergeq.config.CiConfig;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.Token;
import io.mergeq.coordinator.FenceTakeover;
import io.mergeq.coordinator.pullrequests.GitCredentialRefresher;
import io.mergeq.coordinator.pullrequests.RepositoryComparison;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.RemoteQuery;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
    /** Covers an election, and the leader's first fetch. */
    private static final Duration TRIAL_RETRY_TIMEOUT = Duration.ofMinutes(1);

    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private ConnectOptions options = new ConnectOptions();

    @Mixin
    private FurtherRepositoryOptions further = new FurtherRepositoryOptions();

    @Option(
            names = "--admin-token-file",
            paramLabel = "FILE",
            description =
                    "The token of a repository administrator, for branch protection and webhooks. It is not stored.")
    private Optional<Path> administratorTokenFile = Optional.empty();

    @Option(names = "--no-webhooks", description = "Neither check nor create webhooks, and rely on polling.")
    private boolean omitsWebhooks;

    @Option(
            names = "--check",
            description = "Only report what is missing, and modify nothing. A connected CI builds the mainline once.")
    private boolean checksOnly;

    @Option(
            names = "--take-over",
            description = "Take the repository from any other cluster that has landed in it. Stop that cluster first.")
    private boolean takesOver;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        try (FileChannel lock = directory.acquireLock()) {
            SelectedRepository selected = SelectedRepository.select(directory, further.url);
            LocalNode node = selected.listCoordinators().get(0);
            RepositoryConfig stored = selected.loadConfig(node);
            CoordinatorConfig coordinator = node.coordinator().orElseThrow().withRepository(stored);
            RepositoryConfig repository = further.applyOptions(
                    selected, stored, options.applyOptions(coordinator, stored, selected.listOtherHosts()));
            Optional<List<QueueDetail>> queues = selected.findQueues();
            List<SetupRequirement.Result> requirements = evaluateRequirements(
                    coordinator,
                    repository,
                    listBranches(queues.orElse(List.of()), repository.landing()),
                    new SetupRecord(directory));
            boolean satisfied = requirements.stream().allMatch(SetupRequirement.Result::isSatisfied);
            if (satisfied && checksOnly && repository.ci().isPresent()) {
                // A run can take as long as the pipeline, and modifies no file.
                lock.close();
                return checkCi(directory, coordinator, repository, queues.orElse(List.of()), requirements)
                        .printReport(output);
            }
            if (satisfied && !repository.isShadow()) {
                handleForeignFences(new FenceTakeover(coordinator, repository));
            }
            if (satisfied && !checksOnly) {
                new CiCheckRecorder(selected).recordAddedChecks(stored, repository, queues);
            }
            SetupReport report = satisfied && !checksOnly
                    ? new SetupReport(
                            requirements,
                            true,
                            selected.furtherUrl().isEmpty()
                                    ? saveConnection(selected, repository)
                                    : saveFurtherConnection(selected, repository, queues))
                    : new SetupReport(requirements, false, satisfied ? "The repository is ready." : describeNextStep());
            return report.printReport(output);
        }
    }

    /** Another cluster's fence is no unmet requirement, because a restore of that cluster's backup follows the connection. */
    private void handleForeignFences(FenceTakeover takeover) {
        boolean releasesFences = takesOver && !checksOnly;
        try {
            for (String ref : releasesFences
                    ? takeover.releaseForeignFences(InstantSource.system())
                    : takeover.listForeignFences()) {
                output.getErrorWriter()
                        .println(
                                releasesFences
                                        ? "Released the fence " + ref + " of another cluster."
                                        : "warning: another cluster owns " + ref
                                                + ", so this one lands nothing on its branch. Restore that"
                                                + " cluster's backup, or stop it and repeat this command with --take-over.");
            }
        } catch (IOException | CodeHostException e) {
            // This machine need not reach the git remote, and the coordinators report a foreign fence too.
            if (releasesFences) {
                throw new CommandException(ExitStatus.UNAVAILABLE, "cannot release the fences: " + e.getMessage(), e);
            }
        }
    }

    /** Only the running queue can start a run within its budget, and it has the stored settings. */
    private SetupReport checkCi(
            ClusterDirectory directory,
            CoordinatorConfig coordinator,
            RepositoryConfig repository,
            List<QueueDetail> queues,
            List<SetupRequirement.Result> requirements) {
        CiConfig ci = repository.ci().orElseThrow();
        if (coordinator
                .repository()
                .flatMap(RepositoryConfig::ci)
                .filter(stored ->
                        stored.checks().equals(ci.checks()) && stored.reporter().equals(ci.reporter()))
                .isEmpty()) {
            return new SetupReport(
                    requirements,
                    false,
                    "The repository is ready. Once it is connected with these options, --check also tests the CI with one run.");
        }
        List<SetupRequirement.Result> trialResults = new CiTrialRunner(
                        new QueueClient(ClientConfig.load(directory.getClientConfigFile()), TRIAL_RETRY_TIMEOUT)
                                .forQueue(selectTrialQueue(queues)),
                        CodeHosts.createClient(repository.codeHost().orElseThrow(), repository.landing()),
                        ci,
                        output.getErrorWriter())
                .runTrials();
        return new SetupReport(
                Stream.concat(requirements.stream(), trialResults.stream()).toList(),
                false,
                trialResults.stream().allMatch(SetupRequirement.Result::isSatisfied)
                        ? "The repository and its CI are ready."
                        : "The repository is ready, but its CI has not passed the mainline.");
    }

    private static String selectTrialQueue(List<QueueDetail> queues) {
        return queues.stream()
                .filter(queue -> !queue.hasPattern())
                .min(Comparator.comparing(queue -> queue.branch() != null))
                .map(QueueDetail::name)
                .orElse(QueueNames.DEFAULT);
    }

    /** A repository without a known queue gets one for its default branch. */
    private static List<QueueBranch> listBranches(List<QueueDetail> queues, LandingConfig landing) {
        return queues.isEmpty()
                ? List.of(new QueueBranch("", landing))
                : queues.stream()
                        .map(queue -> new QueueBranch(
                                Strings.nullToEmpty(queue.branch()),
                                landing.withMergeMethod(Objects.requireNonNullElse(
                                        queue.options().mergeMethod(), landing.mergeMethod()))))
                        .toList();
    }

    private List<SetupRequirement.Result> evaluateRequirements(
            CoordinatorConfig coordinator, RepositoryConfig repository, List<QueueBranch> branches, SetupRecord setup)
            throws IOException {
        CodeHostConfig codeHost = repository.codeHost().orElseThrow();
        Optional<Token> administratorToken = administratorTokenFile.map(
                file -> ConnectOptions.readToken("--admin-token-file", file).token());
        try {
            CodeHost host = CodeHosts.createClient(codeHost, repository.landing());
            Optional<SetupRequirement.Result> mismatch = findRepositoryMismatch(repository, host);
            if (mismatch.isPresent()) {
                return List.of(mismatch.get());
            }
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
            List<URI> webhookUrls = omitsWebhooks ? List.of() : listWebhookUrls(coordinator, codeHost.publicUrl());
            List<SetupRequirement> requirements = Stream.concat(
                            host
                                    .listSetupRequirements(administratorToken, webhookUrls, repository.ci(), branches)
                                    .stream(),
                            repository.ci().stream().flatMap(ci -> CiSetup.listRequirements(host.getCi(), ci)))
                    .toList();
            Supplier<List<SetupRequirement.Result>> evaluation = () -> SetupRequirement.evaluateAll(
                    requirements, !checksOnly, change -> setup.addChange(codeHost, change, wasLive));
            if (checksOnly) {
                return evaluation.get();
            }
            boolean hadRecord = wasLive || setup.hasEntries(codeHost);
            List<SetupRequirement.Result> results = setup.runSetup(codeHost, evaluation);
            // Another directory has locked the branches, as before a restore into this one.
            if (!hadRecord
                    && Streams.zip(
                                    requirements.stream(),
                                    results.stream(),
                                    (requirement, result) ->
                                            !requirement.locksBranch() || result.state() == SetupRequirement.State.OK)
                            .allMatch(Boolean::booleanValue)) {
                setup.addChange(codeHost, SetupRecord.UNRECORDED_CHANGES, /* wasLive= */ false);
            }
            return results;
        } catch (CodeHostException e) {
            throw createAccessError(codeHost.repository() + " on " + codeHost.url(), e);
        }
    }

    private Optional<SetupRequirement.Result> findRepositoryMismatch(RepositoryConfig repository, CodeHost host)
            throws IOException {
        if (GitCredentialRefresher.isHostRepository(repository)) {
            return Optional.empty();
        }
        host.requireReadAccess();
        String requirement = repository.codeHost().orElseThrow().repository() + " is the cluster's repository, "
                + Git.redactCredentials(repository.url());
        try {
            RepositoryComparison comparison = new RepositoryComparison(repository, host);
            return RemoteQuery.queryRemote(
                            repository.url(),
                            checksOnly || repository.isShadow()
                                    ? comparison::findDifference
                                    : comparison::findDifferenceByPush)
                    .map(difference -> new SetupRequirement.Result(
                            requirement,
                            SetupRequirement.State.MISSING,
                            difference
                                    + ". Pass the cluster's web page as --web-url, or add another repository with --repository. If"
                                    + " this cluster is connected to the wrong one, run mergeq disconnect first"));
        } catch (GitException e) {
            return Optional.of(new SetupRequirement.Result(
                    requirement,
                    SetupRequirement.State.UNKNOWN,
                    "git cannot compare them from this machine: " + e.getMessage()));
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
    private static String saveConnection(SelectedRepository selected, RepositoryConfig repository) throws IOException {
        ClusterDirectory directory = selected.directory();
        LocalCluster cluster = selected.cluster();
        List<LocalNode> coordinators = cluster.listNodes(NodeRole.COORDINATOR);
        boolean wasInterrupted = cluster.isReconfiguring();
        cluster.beginReconfiguration();
        boolean modified = false;
        for (LocalNode node : coordinators) {
            modified |= new ConnectionWriter(selected, node).writeConnection(repository);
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
                || !coordinators.stream().allMatch(node -> hasSameLandingMode(selected.loadConfig(node), repository))) {
            ConnectionWriter.restartCoordinators(cluster);
        } else if (modified) {
            cluster.restartNodes(coordinators);
        }
        cluster.finishReconfiguration();
        if (repository.isShadow()) {
            return "Connected in shadow mode. Merge as usual, and read 'mergeq shadow-report'.";
        }
        return describeConnection(repository);
    }

    /** Coordinators read the file of a further repository again. Only queues that it already has under another fence need a restart. */
    private String saveFurtherConnection(
            SelectedRepository selected, RepositoryConfig repository, Optional<List<QueueDetail>> queues)
            throws IOException {
        LocalCluster cluster = selected.cluster();
        boolean hasNoQueue = queues.filter(List::isEmpty).isPresent();
        if (!hasNoQueue
                && !selected.listCoordinators().stream()
                        .allMatch(node -> hasSameLandingMode(selected.loadConfig(node), repository))) {
            cluster.beginReconfiguration();
        }
        if (cluster.isReconfiguring()) {
            LocalCluster.stopNodes(selected.listCoordinators());
        }
        for (LocalNode node : selected.listCoordinators()) {
            new ConnectionWriter(selected, node).writeConnection(repository);
        }
        if (cluster.isReconfiguring()) {
            ConnectionWriter.restartCoordinators(cluster);
            cluster.finishReconfiguration();
        }
        AddQueueRequest queue = further.createQueueRequest(repository);
        if (!selected.isRunningLocally()) {
            return "The connection is saved. Copy each coordinator's updated directory to its machine"
                    + (queues.filter(known -> !known.isEmpty()).isPresent()
                            ? "."
                            : ", and then run: mergeq queue add " + queue.name() + " --code-host --repository "
                                    + queue.repository());
        }
        if (hasNoQueue) {
            selected.createClient().getQueues().addQueue(queue);
        }
        return describeConnection(repository);
    }

    private static String describeConnection(RepositoryConfig repository) {
        return "Connected." + repository.ci().map(ConnectCommand::describeCi).orElse(" ")
                + "To queue a pull request, add the label "
                + repository.codeHost().orElseThrow().label() + ".";
    }

    private static String describeCi(CiConfig ci) {
        return (ci.checks().isEmpty()
                        ? ""
                        : " Every build must pass " + String.join(", ", ci.checks()) + " from " + ci.reporter()
                                + ", instead of a worker's build command.")
                + " 'mergeq connect --check' tests the CI with one run.\n";
    }

    /** Returns whether a leader with {@code stored} may run beside one with {@code repository}. */
    private static boolean hasSameLandingMode(RepositoryConfig stored, RepositoryConfig repository) {
        return stored.codeHost().isPresent()
                && stored.isShadow() == repository.isShadow()
                && stored.ci().map(CiConfig::checks).equals(repository.ci().map(CiConfig::checks))
                && stored.landing().fenceRef().equals(repository.landing().fenceRef());
    }
}
