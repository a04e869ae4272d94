package io.mergeq.faults.pulls;

import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.config.ClientConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Prepares the pull requests and the cluster of a {@link BacklogRun} in {@code root}, and starts that run. */
record BacklogSetup(
        Path root,
        GiteaServer server,
        BacklogOptions options,
        Deployment.Settings settings,
        List<String> connectOptions,
        PrintWriter errorWriter) {
    private static final Duration OPERATOR_TIMEOUT = Duration.ofHours(2);

    /** Also closes {@code server}. */
    PullRequestReport runBenchmark(int ratePerHour) throws IOException, InterruptedException {
        try (server) {
            BacklogWorkload workload =
                    BacklogWorkload.generate(root.resolve("workload.jsonl"), options, settings, ratePerHour);
            BacklogRepository repository = new BacklogRepository(root.resolve("clone"), server, workload, options);
            Duration idleDuration = Duration.ofSeconds(options.idleDurationS);
            if (options.machines != null) {
                ClientConfig config = configureMachines(options.machines, repository);
                return new BacklogRun(
                                new QueueClient(config, OPERATOR_TIMEOUT),
                                server,
                                repository,
                                workload,
                                this::printProgress)
                        .runPhases(idleDuration, () -> awaitLeaderKill(config));
            }
            try (Deployment deployment = new Deployment(root, server, repository.getClone(), settings)) {
                openPullRequests(repository);
                deployment.connectHost(connectOptions.toArray(String[]::new));
                return new BacklogRun(deployment.getClient(), server, repository, workload, this::printProgress)
                        .runPhases(idleDuration, deployment::killLeader);
            }
        }
    }

    private ClientConfig configureMachines(BacklogOptions.Machines machines, BacklogRepository repository)
            throws IOException, InterruptedException {
        repository.getClone().runGit("push", server.getPushUrl(TestHost.WRITERS.get(0)), "main");
        server.protectMainline();
        String directoryOption = "--data-dir=" + machines.directory;
        Programs.runMergeq(Iterables.concat(
                List.of(
                        "cluster",
                        "init",
                        directoryOption,
                        "--repository=" + server.getCloneUrl(),
                        "--build-command=exec bash build.sh",
                        "--budget=" + settings.budget(),
                        "--slots=" + IntMath.divide(settings.budget(), machines.workerCount, RoundingMode.CEILING)),
                machines.coordinatorHosts));
        Programs.runMergeq(Iterables.concat(
                List.of("cluster", "add-worker", directoryOption),
                IntStream.rangeClosed(1, machines.workerCount)
                        .mapToObj(number -> "worker-" + number)
                        .toList()));
        openPullRequests(repository);
        Programs.runMergeq(
                Iterables.concat(List.of("connect", directoryOption), server.getConnectArguments(), connectOptions));
        printProgress("Copy each coordinator-N and workers/worker-N in " + machines.directory
                + " to its machine, and start them");
        return ClientConfig.load(new ClusterDirectory(machines.directory).getClientConfigFile());
    }

    private void openPullRequests(BacklogRepository repository) throws IOException, InterruptedException {
        printProgress("Opening the pull requests");
        repository.openPullRequests();
    }

    private void awaitLeaderKill(ClientConfig config) {
        QueueClient client = new QueueClient(config, OPERATOR_TIMEOUT);
        String leaderName = client.getClusterStatus().node().leaderName();
        printProgress("Kill " + leaderName + " now, and start it again");
        Polling.requireCondition(
                "another leader than " + leaderName,
                () -> !Objects.equals(
                        leaderName, client.getClusterStatus().node().leaderName()),
                OPERATOR_TIMEOUT);
    }

    private void printProgress(String message) {
        errorWriter.printf("%s %s%n", Instant.now(), message).flush();
    }
}
