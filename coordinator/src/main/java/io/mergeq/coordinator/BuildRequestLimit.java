package io.mergeq.coordinator;

import com.google.common.base.Utf8;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.queue.Payload;
import io.mergeq.git.GitChange;
import java.util.Optional;

/** Keeps a build request within gRPC's message limit and a worker's heap, with a head as large as a log entry. */
public final class BuildRequestLimit {
    public static final int MAX_DEPENDENCY_PAYLOAD_BYTES = 8 << 20;

    private BuildRequestLimit() {}

    /** Returns the part of {@code request} that a worker needs, or nothing if even that exceeds the limit. */
    public static Optional<BuildRequest> reduceRequest(BuildRequest request) {
        BuildRequest reduced = request.mapPayloads(GitChange::removeAnalysis);
        long byteCount = 0;
        for (int index = 0; index < reduced.changes().size() - 1; index++) {
            Payload payload = reduced.changes().get(index).payload();
            byteCount += Utf8.encodedLength(payload.data()) + payload.getBinaryLength();
            if (byteCount > MAX_DEPENDENCY_PAYLOAD_BYTES) {
                return Optional.empty();
            }
        }
        return Optional.of(reduced);
    }
}
