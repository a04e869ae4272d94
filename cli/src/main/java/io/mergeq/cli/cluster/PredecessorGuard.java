package io.mergeq.cli.cluster;

import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.NotificationsFile;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.coordinator.backup.BackupMetadata;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Keeps the test of a backup from acting on the cluster that wrote it, and on the systems that this cluster uses. */
record PredecessorGuard(ClusterDirectory directory, CoordinatorConfig config, BackupMetadata backup) {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /** The entries of a coordinator's directory that name a CI, a receiver of notifications or a further repository. */
    private static final List<String> OUTBOUND_FILE_NAMES =
            List.of(LauncherConfig.FILE_NAME, NotificationsFile.FILE_NAME, RepositoryCatalog.DIRECTORY_NAME);

    /** Returns whether {@code repository.url} differs from that of the backup, and so may name a copy. */
    boolean hasOtherRepository() {
        return backup.repositoryKey() != null && !backup.hasSameRepository(config);
    }

    /** Throws if the directory is a copy of that of a cluster which still has a quorum. Only such a copy has the credentials to ask. */
    void requireStoppedPredecessor() {
        if (!CoordinatorConfig.getLineage(config.clusterId()).equals(CoordinatorConfig.getLineage(backup.clusterId()))
                || Files.notExists(directory.getClientConfigFile())) {
            return;
        }
        ClientConfig client = ClientConfig.load(directory.getClientConfigFile());
        List<URI> urls = Stream.concat(
                        client.urls().stream(),
                        Objects.requireNonNullElse(backup.coordinatorUrls(), List.<String>of()).stream()
                                .map(ClientConfig::parseUrl)
                                .filter(url -> url.getScheme().equals("https")
                                        == client.tls().isPresent()))
                .distinct()
                .toList();
        List<CompletableFuture<Boolean>> probes = urls.stream()
                .map(url -> CompletableFuture.supplyAsync(
                                () -> QueueClient.forCoordinator(client, url, PROBE_TIMEOUT)
                                        .getQueueSummary(),
                                task -> new Thread(task, "mergeq-probe").start())
                        .handle((summary, error) -> error == null))
                .toList();
        for (int index = 0; index < urls.size(); index++) {
            if (probes.get(index).join()) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR,
                        "nothing was restored, because the old cluster still serves requests at " + urls.get(index)
                                + ", and a restore would stop its landings."
                                + "\nTo replace that cluster, stop its coordinators. To test the backup, point repository.url at a copy of the repository.");
            }
        }
    }

    /** Appends {@code suffix} to the names of the files with which a coordinator would act on other systems, and returns their new paths. */
    List<String> disableOutboundFiles(String suffix) throws IOException {
        List<String> paths = new ArrayList<>();
        for (Path nodeDirectory : directory.listNodeDirectories(NodeRole.COORDINATOR)) {
            for (String name : OUTBOUND_FILE_NAMES) {
                if (Files.exists(nodeDirectory.resolve(name))) {
                    paths.add(Files.move(nodeDirectory.resolve(name), nodeDirectory.resolve(name + suffix))
                            .toString());
                }
            }
        }
        return paths;
    }
}
