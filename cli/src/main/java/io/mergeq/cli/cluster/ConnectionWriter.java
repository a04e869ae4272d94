package io.mergeq.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.mergeq.config.CiCancellation;
import io.mergeq.config.CiConfig;
import io.mergeq.config.ClientTls;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;

/** Stores a connection to a code host in one coordinator's directory, which stays self-contained. */
record ConnectionWriter(SelectedRepository selected, LocalNode node) {
    /** Returns whether the coordinator's configuration has changed. */
    boolean writeConnection(RepositoryConfig repository) throws IOException {
        CodeHostConfig codeHost = repository.codeHost().orElseThrow();
        if (codeHost.credentials() instanceof CodeHostCredentials.App app) {
            codeHost = codeHost.withCredentials(
                    new CodeHostCredentials.App(app.id(), copyKey(app.privateKeyFile(), "app-key")));
        }
        LandingConfig landing = repository.landing();
        if (landing.signingKey().isPresent()) {
            landing = landing.withSigningKey(copyKey(landing.signingKey().get(), "signing-key"));
        }
        Optional<CiConfig> ci = repository.ci();
        if (ci.flatMap(CiConfig::cancellation).orElse(null) instanceof CiCancellation.HttpRequest request
                && request.template().tls().isPresent()) {
            ClientTls tls =
                    new ClientTls(copyKey(request.template().tls().get().trustedCertificate(), "ci-certificate"));
            ci = Optional.of(ci.get()
                    .withCancellation(
                            new CiCancellation.HttpRequest(request.template().withTls(tls))));
        }

        RepositoryConfig stored = selected.loadConfig(node);
        if (stored.codeHost().isPresent() && selected.furtherUrl().isEmpty()) {
            replaceSharedSecrets(stored.codeHost().get(), codeHost);
        }
        return writeRepository(stored.withCodeHost(codeHost, landing)
                .withCi(ci)
                .withWorkerAccess(selected.furtherUrl().isEmpty() ? stored.workerAccess() : repository.workerAccess()));
    }

    void removeConnection() throws IOException {
        if (selected.furtherUrl().isPresent()) {
            RepositoryCatalog.deleteRepository(
                    getConfigFile(), selected.furtherUrl().get());
        } else {
            writeRepository(selected.loadConfig(node).withoutCodeHost());
        }
    }

    /** All stop before any starts, so that no two leaders use different fences. */
    static void restartCoordinators(LocalCluster cluster) throws IOException {
        LocalCluster.stopNodes(cluster.listNodes(NodeRole.COORDINATOR));
        cluster.startNodes(NodeLifetime.DETACHED);
    }

    /** Updates the further repositories that have inherited the credentials or the webhook secret of {@code oldHost}. */
    private void replaceSharedSecrets(CodeHostConfig oldHost, CodeHostConfig newHost) throws IOException {
        for (RepositoryConfig other : SelectedRepository.loadCatalog(node).listConfigs()) {
            CodeHostConfig host = other.codeHost()
                    .filter(present -> present.url().equals(newHost.url()))
                    .orElse(null);
            if (host != null) {
                CodeHostConfig updated = host.withCredentials(
                                host.credentials().equals(oldHost.credentials())
                                        ? newHost.credentials()
                                        : host.credentials())
                        .withWebhookSecret(
                                host.webhookSecret().equals(oldHost.webhookSecret())
                                        ? newHost.webhookSecret()
                                        : host.webhookSecret());
                if (!updated.equals(host)) {
                    RepositoryCatalog.saveRepository(getConfigFile(), other.withCodeHost(updated, other.landing()));
                }
            }
        }
    }

    private boolean writeRepository(RepositoryConfig repository) throws IOException {
        RepositoryConfig stored = selected.loadConfig(node);
        RepositoryConfig localRepository =
                repository.reviseChecks(stored, Instant.now().getEpochSecond());
        if (stored.equals(localRepository)) {
            return false;
        }
        if (selected.furtherUrl().isPresent()) {
            RepositoryCatalog.saveRepository(getConfigFile(), localRepository);
        } else {
            new ConfigEditor(getConfigFile()).updateCoordinator(config -> config.withRepository(localRepository));
        }
        return true;
    }

    private Path getConfigFile() {
        return NodeRole.COORDINATOR.getConfigFile(node.directory());
    }

    /** The copy is named after its content, so that a new key changes the configuration. */
    private Path copyKey(Path source, String namePrefix) throws IOException {
        String content = Files.readString(source);
        Path copy = node.directory()
                .resolve(namePrefix + "-"
                        + Hashing.sha256().hashString(content, UTF_8).toString().substring(0, 8));
        PrivateFiles.replaceFile(copy, content);
        return copy;
    }
}
