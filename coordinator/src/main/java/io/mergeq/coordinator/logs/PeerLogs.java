package io.mergeq.coordinator.logs;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.mergeq.core.model.BuildId;
import io.mergeq.protocol.logs.BuildLogProto;
import io.mergeq.protocol.logs.LogReadServiceGrpc;
import io.mergeq.replication.NodeTransport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Reads the files of builds from the other coordinators. */
record PeerLogs(NodeTransport transport) {
    private static final long PEER_TIMEOUT_MS = 1_500;

    /**
     * Returns the decompressed copies of {@code file}, as soon as there are {@code maxCopyCount} or all peers have answered.
     *
     * @throws IOException if there is none, and most peers did not answer
     */
    List<byte[]> readCopies(BuildFile file, int maxCopyCount) throws IOException {
        BuildId build = file.build();
        BuildLogProto.ReadLogRequest request = BuildLogProto.ReadLogRequest.newBuilder()
                .setBuildId(build.value())
                .setReadsTests(file.holdsTests())
                .build();
        List<ListenableFuture<BuildLogProto.ReadLogResponse>> responses = transport.getPeerIds().stream()
                .map(peer -> LogReadServiceGrpc.newFutureStub(transport.getPeerChannel(peer))
                        .withDeadlineAfter(PEER_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .readLog(request))
                .toList();
        String subject = (file.holdsTests() ? "test reports" : "log") + " of build " + build;
        List<byte[]> copies = new ArrayList<>();
        int errorCount = 0;
        for (Future<BuildLogProto.ReadLogResponse> future : Futures.inCompletionOrder(responses)) {
            try {
                BuildLogProto.ReadLogResponse response = future.get();
                if (file.holdsTests() ? response.hasTests() : response.hasContent()) {
                    copies.add((file.holdsTests() ? response.getTests() : response.getContent()).toByteArray());
                }
            } catch (ExecutionException e) {
                errorCount++;
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("interrupted while reading the " + subject, e);
            }
            if (copies.size() == maxCopyCount) {
                break;
            }
        }
        if (copies.isEmpty() && errorCount > responses.size() / 2) {
            throw new IOException("this coordinator has no " + subject + ", and " + errorCount + " of its "
                    + responses.size() + " peers did not answer");
        }
        return copies;
    }
}
