package io.mergeq.cli.cluster;

import io.mergeq.api.AddQueueRequest;
import io.mergeq.cli.Converters;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.WorkerAccessConfig;
import io.mergeq.git.PushAccessCheck;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options with which {@code mergeq connect} adds a repository to a cluster, or updates one that it has added. */
final class FurtherRepositoryOptions {
    @Option(
            names = "--repository",
            paramLabel = "URL",
            converter = Converters.RepositoryUrl.class,
            description =
                    "Connect this further repository, without a restart, and give it a queue. Default: the cluster's own.")
    Optional<String> url = Optional.empty();

    @Option(
            names = "--worker-repository",
            paramLabel = "URL",
            converter = Converters.RepositoryUrl.class,
            description = "With --repository: its read-only URL, which workers receive with each build.")
    private Optional<String> workerUrl = Optional.empty();

    @Option(
            names = "--queue",
            paramLabel = "NAME",
            description = "With --repository: the name of its first queue. Default: that of the repository.")
    private Optional<String> queueName = Optional.empty();

    /** Returns {@code repository}, which has its connection, with these options applied. */
    RepositoryConfig applyOptions(SelectedRepository selected, RepositoryConfig stored, RepositoryConfig repository)
            throws IOException {
        if (selected.furtherUrl().isEmpty()) {
            if (workerUrl.isPresent() || queueName.isPresent()) {
                throw ConnectOptions.createUsageError(
                        "--worker-repository and --queue require --repository with a further repository");
            }
            return repository;
        }
        CodeHostConfig host = repository.codeHost().orElseThrow();
        if (host.isShadow() || host.signIn().isPresent()) {
            throw ConnectOptions.createUsageError(
                    "--shadow and the options for sign-in apply only to the cluster's own repository");
        }
        Optional<CodeHostConfig> sameApp = selected.listOtherHosts().stream()
                .filter(other -> other.url().equals(host.url())
                        && other.credentials() instanceof CodeHostCredentials.App otherApp
                        && host.credentials() instanceof CodeHostCredentials.App app
                        && app.id() == otherApp.id())
                .findFirst();
        if (sameApp.filter(other -> !other.webhookSecret().equals(host.webhookSecret()))
                .isPresent()) {
            throw ConnectOptions.createUsageError(
                    "the App has one webhook secret, which " + sameApp.get().repository()
                            + " also uses; run mergeq connect --rotate-webhook-secret without --repository");
        }
        WorkerAccessConfig access = repository.workerAccess();
        Optional<String> fetchUrl = workerUrl.or(access::url);
        if (workerUrl.isPresent()
                || (stored.codeHost().isEmpty() && repository.ci().isEmpty())) {
            RepositoryCheck.requireReadOnlyAccess(fetchUrl.orElse(PushAccessCheck.removeCredentials(repository.url())));
        }
        return repository.withWorkerAccess(new WorkerAccessConfig(fetchUrl, access.readableRepositories()));
    }

    /** Returns the request for the queue of the default branch of {@code repository}. */
    AddQueueRequest createQueueRequest(RepositoryConfig repository) {
        String name = repository.codeHost().orElseThrow().repository();
        return new AddQueueRequest(
                queueName.orElse(name.substring(name.indexOf('/') + 1)),
                PushAccessCheck.removeCredentials(repository.url()),
                null,
                null);
    }
}
