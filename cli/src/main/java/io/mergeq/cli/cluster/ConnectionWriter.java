package io.mergeq.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.RepositoryConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Stores a connection to a code host in one coordinator's directory, which stays self-contained. */
record ConnectionWriter(LocalNode node) {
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

        return writeRepository(getStoredRepository().withCodeHost(codeHost, landing));
    }

    void removeConnection() throws IOException {
        writeRepository(getStoredRepository().withoutCodeHost());
    }

    /** All stop before any starts, so that no two leaders use different fences. */
    static void restartCoordinators(LocalCluster cluster) throws IOException {
        LocalCluster.stopNodes(cluster.listNodes(NodeRole.COORDINATOR));
        cluster.startNodes(NodeLifetime.DETACHED);
    }

    private RepositoryConfig getStoredRepository() {
        return node.coordinator().flatMap(CoordinatorConfig::repository).orElseThrow();
    }

    private boolean writeRepository(RepositoryConfig localRepository) throws IOException {
        CoordinatorConfig stored = node.coordinator().orElseThrow();
        if (stored.repository().equals(Optional.of(localRepository))) {
            return false;
        }
        new ConfigEditor(NodeRole.COORDINATOR.getConfigFile(node.directory()))
                .updateCoordinator(config -> config.withRepository(localRepository));
        return true;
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
