package io.mergeq.cli.cluster;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.RepositoryUrls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The repository that {@code mergeq connect} or {@code mergeq disconnect} acts on, its configuration and its queues.
 *
 * @param furtherUrl empty for the cluster's own repository
 */
record SelectedRepository(ClusterDirectory directory, LocalCluster cluster, Optional<String> furtherUrl) {
    /** Covers an election. */
    private static final Duration RUNNING_TIMEOUT = Duration.ofSeconds(30);

    /** The coordinators may run on other machines, or not at all. */
    private static final Duration STOPPED_TIMEOUT = Duration.ofSeconds(2);

    /** Selects the repository at {@code url}, or without one the cluster's own. */
    static SelectedRepository select(ClusterDirectory directory, Optional<String> url) throws IOException {
        SelectedRepository own = new SelectedRepository(directory, LocalCluster.load(directory), Optional.empty());
        return new SelectedRepository(
                directory,
                own.cluster,
                url.filter(other -> !RepositoryUrls.isSameRepository(
                        other, own.loadConfig(own.listCoordinators().get(0)).url())));
    }

    static RepositoryCatalog loadCatalog(LocalNode node) {
        return new RepositoryCatalog(
                getOwnConfig(node), Optional.of(NodeRole.COORDINATOR.getConfigFile(node.directory())));
    }

    List<LocalNode> listCoordinators() {
        return cluster.listNodes(NodeRole.COORDINATOR);
    }

    boolean isRunningLocally() {
        return listCoordinators().stream().anyMatch(LocalNode::isRunning);
    }

    /** Returns the configuration that the coordinator {@code node} has, or for a new repository would use. */
    RepositoryConfig loadConfig(LocalNode node) {
        return furtherUrl.map(url -> loadCatalog(node).getConfig(url)).orElseGet(() -> getOwnConfig(node));
    }

    /** Returns the connections of the cluster's other repositories, that of its own first. */
    List<CodeHostConfig> listOtherHosts() {
        LocalNode node = listCoordinators().get(0);
        String url = loadConfig(node).url();
        return Stream.concat(Stream.of(getOwnConfig(node)), loadCatalog(node).listConfigs().stream())
                .filter(other -> !RepositoryUrls.isSameRepository(other.url(), url))
                .flatMap(other -> other.codeHost().stream())
                .toList();
    }

    /** Returns the repository's queues, or nothing if the cluster does not answer or runs a release without queues. */
    Optional<List<QueueDetail>> findQueues() {
        String url = loadConfig(listCoordinators().get(0)).url();
        try {
            return Optional.of(createClient().getQueues().listQueues().queues().stream()
                    .filter(queue ->
                            RepositoryUrls.isSameRepository(Objects.requireNonNullElse(queue.repository(), ""), url))
                    .toList());
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.UNAVAILABLE && e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }

    QueueClient createClient() {
        return new QueueClient(
                ClientConfig.load(directory.getClientConfigFile()),
                isRunningLocally() ? RUNNING_TIMEOUT : STOPPED_TIMEOUT);
    }

    private static RepositoryConfig getOwnConfig(LocalNode node) {
        return node.coordinator()
                .flatMap(CoordinatorConfig::repository)
                .orElseThrow(() -> ConnectOptions.createUsageError(
                        "this cluster simulates builds; create one with --repository first"));
    }
}
