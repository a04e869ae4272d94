package io.mergeq.faults.pulls;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.cluster.LocalCluster;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.faults.Directories;
import io.mergeq.faults.FaultInjector;
import io.mergeq.faults.git.ProcessTreeSampler;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A code host and a cluster that is connected to it, both set up with the commands that an operator uses. */
final class Deployment implements Closeable {

    private final Closer resources = Closer.create();
    private final ProcessTreeSampler sampler = new ProcessTreeSampler();
    private final Path root;
    private final String launcher;
    private final TestHost host;
    private final TestRepository repository;
    private final @Nullable ServerProcess buildbot;
    private final QueueClient client;
    private final WebhookProxy webhooks;
    private final Duration timeout;
    private final String changeIdPrefix;
    private final List<TestPullRequest> pullRequests = new CopyOnWriteArrayList<>();

    /** Engineers wait during an outage of the host, whereas mergeq's requests fail. */
    private final ReentrantReadWriteLock outageLock = new ReentrantReadWriteLock(true);

    /**
     * How the cluster runs.
     *
     * @param buildDuration that of the build command; empty for a cluster without one
     * @param usesBuildbot whether builds run in the jobs of a real Buildbot, instead of on permanent workers
     * @param clusterArguments further arguments of {@code mergeq cluster up}
     * @param launcher the program of the release to run
     */
    record Settings(
            long seed,
            int budget,
            Optional<Duration> buildDuration,
            boolean usesBuildbot,
            List<String> clusterArguments,
            String launcher) {
        Settings(long seed, int budget, Duration buildDuration, boolean usesBuildbot, List<String> clusterArguments) {
            this(seed, budget, Optional.of(buildDuration), usesBuildbot, clusterArguments, Programs.LAUNCHER);
        }

        static Settings forTeamCi(long seed, int budget, List<String> clusterArguments) {
            return new Settings(seed, budget, Optional.empty(), false, clusterArguments, Programs.LAUNCHER);
        }
    }

    /** Starts a cluster in {@code root} for the repository of {@code host}, and takes over closing that host. */
    Deployment(Path root, TestHost host, Settings settings) throws IOException {
        this(root, host, new TestRepository(root.resolve("clone")), settings);
    }

    Deployment(Path root, TestHost host, TestRepository repository, Settings settings) throws IOException {
        this(root, host, repository, host.getCloneUrl(), settings);
    }

    /** The cluster reaches {@code host} at {@code repositoryUrl}, which may be that of a proxy. */
    Deployment(Path root, TestHost host, TestRepository repository, String repositoryUrl, Settings settings)
            throws IOException {
        this.repository = repository;
        this.root = root;
        this.host = resources.register(host);
        this.timeout = Duration.ofMinutes(5)
                .plus(settings.buildDuration().orElse(Duration.ofSeconds(15)).multipliedBy(20));
        this.launcher = settings.launcher();
        this.changeIdPrefix = "";
        try {
            repository.runGit("push", host.getPushUrl(TestHost.WRITERS.get(0)), "main", "main:release");
            host.protectMainline();
            buildbot = settings.usesBuildbot() ? resources.register(startBuildbot(settings.budget())) : null;
            resources.register(() -> runMergeq(List.of("cluster", "down")));
            String buildArgument = settings.buildDuration()
                    .map(duration -> "--build-command=exec bash build.sh " + sampler.getProcessTag()
                            + "$MERGEQ_BUILD_ID " + duration.toMillis() / 1e3)
                    .orElse("--workers=0");
            runMergeq(Iterables.concat(
                    List.of(
                            "cluster",
                            "up",
                            "--repository=" + repositoryUrl,
                            buildArgument,
                            "--budget=" + settings.budget()),
                    settings.clusterArguments(),
                    buildbot == null
                            ? List.of()
                            : List.of("--workers=0", "--launcher=" + root.resolve("buildbot/launcher.yaml"))));
            ClientConfig clientConfig = ClientConfig.load(getClusterDirectory().getClientConfigFile());
            client = new QueueClient(clientConfig, timeout);
            webhooks = resources.register(new WebhookProxy(clientConfig.urls(), settings.seed()));
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    private Deployment(Deployment other, String name) throws IOException {
        this.root = other.root;
        this.launcher = other.launcher;
        this.host = other.host.createRepository(name);
        this.repository = new TestRepository(root.resolve(name + "-clone"), Map.of("name", name));
        this.buildbot = null;
        this.client = other.client;
        this.webhooks = other.webhooks;
        this.timeout = other.timeout;
        this.changeIdPrefix = name + "-";
        repository.runGit("push", host.getPushUrl(TestHost.WRITERS.get(0)), "main");
        host.protectMainline();
    }

    /** Creates the repository {@code name} on the same host, and returns this deployment as its users see it. It is not connected yet. */
    Deployment createRepository(String name) throws IOException {
        return new Deployment(this, name);
    }

    String getChangeIdPrefix() {
        return changeIdPrefix;
    }

    /** Creates a temporary directory that Gitea can reach when it runs as another user. */
    static Path createDirectory() throws IOException {
        return Files.setPosixFilePermissions(
                Files.createTempDirectory("mergeq-pull-requests-"), PosixFilePermissions.fromString("rwx--x--x"));
    }

    /** Runs {@code mergeq connect} with further {@code arguments}, and returns its output. */
    String connectHost(String... arguments) {
        return runMergeq(Iterables.concat(
                List.of("connect"),
                host.getConnectArguments(),
                List.of("--public-url=" + webhooks.getUrl()),
                List.of(arguments)));
    }

    String disconnectHost(String... arguments) {
        return runMergeq(Iterables.concat(
                List.of("disconnect"),
                List.of(arguments),
                Iterables.filter(host.getConnectArguments(), argument -> argument.startsWith("--admin-token-file"))));
    }

    TestRepository getRepository() {
        return repository;
    }

    QueueClient getClient() {
        return client;
    }

    WebhookProxy getWebhooks() {
        return webhooks;
    }

    ProcessTreeSampler getSampler() {
        return sampler;
    }

    /** Returns every pull request that has been opened. */
    List<TestPullRequest> getPullRequests() {
        return pullRequests;
    }

    List<String> listMainlineFiles() {
        return repository.listRemoteFiles(host.getCloneUrl());
    }

    ClusterDirectory getClusterDirectory() {
        return new ClusterDirectory(root.resolve("cluster"));
    }

    <T> T queryHost(Function<TestHost, T> query) {
        outageLock.readLock().lock();
        try {
            return query.apply(host);
        } finally {
            outageLock.readLock().unlock();
        }
    }

    void updateHost(Consumer<TestHost> update) {
        queryHost(available -> {
            update.accept(available);
            return true;
        });
    }

    /** Returns actions that each make the leader or a server unavailable for {@code outage}. */
    List<FaultInjector.Action> listFaults(Duration outage) {
        List<FaultInjector.Action> faults = new ArrayList<>(
                List.of(() -> killLeader(outage), () -> runHostFault(() -> host.restartServer(outage))));
        Optional.ofNullable(buildbot).ifPresent(server -> faults.add(() -> server.restartProcess(outage)));
        return faults;
    }

    void runWhileBuildbotIsStopped(Runnable action) throws IOException {
        Objects.requireNonNull(buildbot).runWhileStopped(action);
    }

    void killHost(Duration outage) throws IOException, InterruptedException {
        runHostFault(() -> host.killServer(outage));
    }

    private void runHostFault(FaultInjector.Action fault) throws IOException, InterruptedException {
        outageLock.writeLock().lock();
        try {
            fault.run();
        } finally {
            outageLock.writeLock().unlock();
        }
    }

    /** Ends the leader with SIGKILL, and starts it again after {@code outage}. */
    void killLeader(Duration outage) throws IOException, InterruptedException {
        killLeader();
        Thread.sleep(outage.toMillis());
        runMergeq(List.of("cluster", "up"));
    }

    void killLeader() throws IOException {
        List<LocalNode> coordinators = LocalCluster.load(getClusterDirectory()).listNodes(NodeRole.COORDINATOR);
        waitUntil(
                "a leader",
                () -> coordinators.stream()
                        .filter(node -> client.getNodeStatus(node.findUrl().orElseThrow())
                                .leader())
                        .findFirst()
                        .flatMap(LocalNode::findProcess)
                        .map(ProcessHandle::destroyForcibly)
                        .orElse(false));
    }

    void waitUntil(String description, BooleanSupplier condition) {
        Polling.requireCondition(description, condition, timeout);
    }

    /** Runs a command on this cluster's directory, and returns its output. */
    String runMergeq(Iterable<String> arguments) {
        return Programs.runMergeq(
                launcher,
                Iterables.concat(
                        arguments, List.of("--data-dir=" + getClusterDirectory().root())));
    }

    /** Runs a client command as the cluster's administrator, and returns its output. */
    String runClientCommand(String... arguments) {
        return Programs.runMergeq(
                launcher,
                Iterables.concat(
                        List.of(arguments),
                        List.of("--config=" + getClusterDirectory().root().resolve("client.yaml"))));
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    /** Stops everything, and deletes the directory that holds its files. */
    void closeAndDelete() throws IOException {
        close();
        Directories.deleteDirectory(root);
    }

    /** Buildbot gets more workers than {@code budget}, so that only mergeq can limit the builds. */
    private ServerProcess startBuildbot(int budget) throws IOException {
        int port = LoopbackPorts.findFreeRange(2);
        return new ServerProcess(
                root.resolve("buildbot.log"),
                port,
                "env",
                "MERGEQ=" + Programs.LAUNCHER,
                Programs.resolveInCheckout("recipes/buildbot/start"),
                root.resolve("buildbot").toString(),
                Integer.toString(port),
                getClusterDirectory().root().resolve("worker/worker.yaml").toString(),
                Integer.toString(budget + 2));
    }
}
