package io.mergeq.coordinator.logs;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.mergeq.api.BuildTests;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.rpc.WorkerAuthenticator;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.QueueMode;
import io.mergeq.protocol.logs.LogChunk;
import io.mergeq.replication.NodeTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/**
 * Reads a log from the build's worker, or else from the local disk, or else from whichever peer answers first with a copy.
 * None of these needs a leader.
 */
public final class ClusterLogStore implements BuildLogReader, BuildTestStore {
    private static final long MAX_FAILED_LOG_BYTES = 4L << 30;
    private static final long MAX_OTHER_LOG_BYTES = 1L << 30;

    private final QueueService service;
    private final RecentBuildIndex recentBuilds;
    private final LiveLogEndpoint liveLogs;
    private final LocalLogStore localStore;
    private final PeerLogs peers;
    private final BuildTestStore tests;
    private final StoredLogCache storedLogs = new StoredLogCache(this::findStoredLog);

    private ClusterLogStore(
            QueueService service,
            RecentBuildIndex recentBuilds,
            LiveLogEndpoint liveLogs,
            LocalLogStore localStore,
            NodeTransport transport) {
        this.service = service;
        this.recentBuilds = recentBuilds;
        this.liveLogs = liveLogs;
        this.localStore = localStore;
        this.peers = new PeerLogs(transport);
        this.tests = new ClusterTestStore(localStore, peers::readCopies);
    }

    /** Opens the logs in {@code dataDirectory}, and adds their services to {@code transport}. */
    public static ClusterLogStore open(
            Path dataDirectory, NodeTransport transport, WorkerAuthenticator workers, QueueService service)
            throws IOException {
        LocalLogStore localStore = new LocalLogStore(dataDirectory, MAX_FAILED_LOG_BYTES, MAX_OTHER_LOG_BYTES);
        RecentBuildIndex recentBuilds = new RecentBuildIndex(service);
        BuildOwnership ownership = new BuildOwnership(service, recentBuilds);
        LiveLogEndpoint liveLogs = new LiveLogEndpoint(ownership);
        workers.addService(liveLogs);
        workers.addService(new LogUploadEndpoint(localStore, ownership));
        transport.addPeerService(new LogReadEndpoint(localStore));
        return new ClusterLogStore(service, recentBuilds, liveLogs, localStore, transport);
    }

    @Override
    public Optional<LogChunk> findLog(BuildId build, long offset) throws IOException {
        Optional<LogChunk> chunk = findChunk(build, offset);
        if (chunk.isPresent()) {
            return chunk;
        }
        // A build that is no longer running may have ended during the first search.
        return isRunningCommand(build)
                ? Optional.of(new LogChunk(ByteString.EMPTY, offset, false))
                : findChunk(build, offset);
    }

    @Override
    public Optional<BuildTests> findTests(BuildId build) throws IOException {
        return tests.findTests(selectSource(build));
    }

    @Override
    public void addTests(BuildId build, BuildTests newTests) throws IOException {
        tests.addTests(build, newTests);
    }

    private Optional<LogChunk> findChunk(BuildId build, long offset) throws IOException {
        BuildId source = selectSource(build);
        Optional<LogChunk> liveChunk = liveLogs.findChunk(source, offset);
        if (liveChunk.isPresent()) {
            return liveChunk;
        }
        return storedLogs.findLog(source).map(log -> LogChunk.fromLog(log, offset, true));
    }

    /** The upload of a job's log can precede the report that decides the build, so only the event log is sure of that job. */
    private BuildId selectSource(BuildId build) throws IOException {
        try {
            return recentBuilds.findDecidingRun(build).orElse(build);
        } catch (CursorExpiredException e) {
            throw new IOException("cannot read the events of build " + build + ": " + e.getMessage(), e);
        }
    }

    private Optional<byte[]> findStoredLog(BuildId build) throws IOException {
        Optional<byte[]> localCopy = localStore.findLog(build);
        return localCopy.isPresent()
                ? localCopy
                : peers.readCopies(BuildFile.forLog(build), 1).stream().findFirst();
    }

    /** Returns false for a simulated build, which never has a log. */
    private boolean isRunningCommand(BuildId id) throws IOException {
        try {
            return service.readState(view -> (view.getLedger().getCluster().findRun(id) != null
                                    || view.getCluster().getQueues().stream()
                                            .anyMatch(queue -> queue.getLedger().findChargedBuild(id) != null))
                            && view.getMainline().getMode() == QueueMode.GIT)
                    .join();
        } catch (CompletionException e) {
            throw new IOException(
                    "cannot read the state of build " + id + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }
}
