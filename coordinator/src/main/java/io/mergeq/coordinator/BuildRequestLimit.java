package io.mergeq.coordinator;

import com.google.common.base.Utf8;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.Payload;
import io.mergeq.git.GitChange;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Keeps a build request within gRPC's message limit and a worker's heap, with a head as large as a log entry. */
public final class BuildRequestLimit {
    public static final int MAX_DEPENDENCY_PAYLOAD_BYTES = 8 << 20;

    private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

    private BuildRequestLimit() {}

    /** Returns the part of {@code request} that a worker needs, or nothing if even that exceeds the limit. */
    public static Optional<BuildRequest> reduceRequest(BuildRequest request) {
        BuildRequest reduced = request.mapPayloads(GitChange::removeAnalysis);
        // The exact length takes a scan of every payload, which the upper bound nearly always avoids.
        boolean isWithinLimit = isWithinLimit(reduced, text -> (long) MAX_UTF8_BYTES_PER_CHAR * text.length())
                || isWithinLimit(reduced, Utf8::encodedLength);
        return isWithinLimit ? Optional.of(reduced) : Optional.empty();
    }

    private static boolean isWithinLimit(BuildRequest request, ToLongFunction<String> byteCounter) {
        long byteCount = 0;
        for (int index = 0; index < request.changes().size() - 1; index++) {
            Payload payload = request.changes().get(index).payload();
            byteCount += byteCounter.applyAsLong(payload.data()) + payload.getBinaryLength();
        }
        return byteCount <= MAX_DEPENDENCY_PAYLOAD_BYTES;
    }
}
