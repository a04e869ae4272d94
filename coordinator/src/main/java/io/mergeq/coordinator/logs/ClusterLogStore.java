package io.mergeq.coordinator.logs;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.rpc.WorkerAuthenticator;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.mainline.QueueMode;
import io.mergeq.protocol.logs.BuildLogProto;
import io.mergeq.protocol.logs.LogChunk;
import io.mergeq.protocol.logs.LogReadServiceGrpc;
import io.mergeq.replication.NodeTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Reads a log from the build's worker, or else from the local disk, or else from whichever peer answers first with a copy.
 * None of these needs a leader.
 */
public final class ClusterLogStore implements BuildLogReader {
    private static final long MAX_FAILED_LOG_BYTES = 4L << 30;
    private static final long MAX_OTHER_LOG_BYTES = 1L << 30;
    private static final long PEER_TIMEOUT_MS = 1_500;

    private final QueueService service;
    private final RecentBuildIndex recentBuilds;
    private final LiveLogEndpoint liveLogs;
    private final LocalLogStore localStore;
    private final NodeTransport transport;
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
        this.transport = transport;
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
        return localCopy.isPresent() ? localCopy : findPeerCopy(build);
    }

    /** Returns false for a simulated build, which never has a log. */
    private boolean isRunningCommand(BuildId id) throws IOException {
        try {
            return service.readState(view -> view.getLedger().findChargedBuild(id) != null
                            && view.getMainline().getMode() == QueueMode.GIT)
                    .join();
        } catch (CompletionException e) {
            throw new IOException(
                    "cannot read the state of build " + id + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    private Optional<byte[]> findPeerCopy(BuildId build) throws IOException {
        BuildLogProto.ReadLogRequest request = BuildLogProto.ReadLogRequest.newBuilder()
                .setBuildId(build.value())
                .build();
        List<Channel> peers =
                transport.getPeerIds().stream().map(transport::getPeerChannel).toList();
        List<ListenableFuture<BuildLogProto.ReadLogResponse>> responses = peers.stream()
                .map(peer -> LogReadServiceGrpc.newFutureStub(peer)
                        .withDeadlineAfter(PEER_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .readLog(request))
                .toList();
        int errorCount = 0;
        for (Future<BuildLogProto.ReadLogResponse> response : Futures.inCompletionOrder(responses)) {
            try {
                if (response.get().hasContent()) {
                    return Optional.of(response.get().getContent().toByteArray());
                }
            } catch (ExecutionException e) {
                errorCount++;
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("interrupted while reading the log of build " + build, e);
            }
        }
        if (errorCount > peers.size() / 2) {
            throw new IOException("this coordinator has no log of build " + build + ", and " + errorCount + " of its "
                    + peers.size() + " peers did not answer");
        }
        return Optional.empty();
    }
}
