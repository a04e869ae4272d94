package io.mergeq.coordinator.queues;

import com.google.common.io.Closer;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.reconciler.PullRequestReader;
import io.mergeq.config.ConfigException;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.ci.PushLimit;
import io.mergeq.coordinator.landing.PushSchedule;
import io.mergeq.coordinator.pullrequests.GitCredentialRefresher;
import io.mergeq.git.Mirror;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** What the queues of one repository share on one coordinator: the mirror, the client of the code host and the limits of pushes. */
public final class OpenRepository implements Closeable {
    private final Closer resources = Closer.create();
    private final RepositoryConfig config;
    private final Optional<CodeHost> codeHost;
    private final Optional<PullRequestReader> reader;
    private final Mirror mirror;
    private final PushLimit ciPushLimit;
    private final PushSchedule landingSchedule;

    /** Opens the mirror in {@code mirrorDirectory}, without contacting the remote. */
    OpenRepository(NodeContext node, RepositoryConfig config, Path mirrorDirectory) throws IOException {
        // Otherwise this would show only once the node leads.
        config.landing().signingKey().filter(key -> !Files.isReadable(key)).ifPresent(key -> {
            throw new ConfigException("cannot read landing.signing_key " + key);
        });
        this.config = config;
        this.ciPushLimit = new PushLimit(config.getMinPushInterval());
        this.landingSchedule = new PushSchedule(config.getMinPushInterval());
        this.codeHost = config.codeHost().map(host -> node.codeHosts().createSharedClient(host, config.landing()));
        this.reader = codeHost.map(PullRequestReader::new);
        Optional<Integer> maxReadsPerSecond =
                codeHost.flatMap(host -> host.getReadLimits().gitReadsPerSecond());
        Mirror writableMirror = Mirror.open(mirrorDirectory, config.url(), maxReadsPerSecond);
        if (maxReadsPerSecond.isPresent()) {
            // The host's limit leaves one read a second for each follower.
            writableMirror.restrictReadsWhile(
                    () -> !node.cluster().getNodeStatus().isLeader());
        }
        this.mirror = config.isShadow() ? writableMirror.withoutPushes() : writableMirror;
        codeHost.ifPresent(
                host -> resources.register(GitCredentialRefresher.start(host, config, mirror, node.threads())::close));
    }

    public RepositoryConfig getConfig() {
        return config;
    }

    public Optional<CodeHost> getCodeHost() {
        return codeHost;
    }

    /** Returns the reader from which those of all queues are derived. The repository must have a code host. */
    PullRequestReader getPullRequestReader() {
        return reader.orElseThrow();
    }

    public PushLimit getCiPushLimit() {
        return ciPushLimit;
    }

    PushSchedule getLandingSchedule() {
        return landingSchedule;
    }

    public Mirror getMirror() {
        return mirror;
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }
}
