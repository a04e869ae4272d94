package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.BuildLog;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.logs.BuildLogReader;
import io.mergeq.core.ledger.BuildId;
import java.io.IOException;

/** Reads the log of one build. */
record BuildLogRoutes(BuildLogReader logs) {
    private static final int MAX_CONCURRENT_READS = 16;

    void registerRoutes(ApiRouter router) {
        router.addLargeGet("/v1/builds/{id}/log", MAX_CONCURRENT_READS, this::getLog);
    }

    private BuildLog getLog(ApiCall call) {
        BuildId build = call.getBuildId();
        call.checkParameters("offset");
        long offset = call.getLongParameter("offset", 0, 0, Long.MAX_VALUE);
        try {
            return logs.findLog(build, offset)
                    .map(chunk -> new BuildLog(
                            build.toString(), chunk.content().toStringUtf8(), chunk.nextOffset(), chunk.complete()))
                    .orElseThrow(
                            () -> new ApiException(
                                    ErrorCode.NOT_FOUND,
                                    "build " + build
                                            + " has no log: it has not started, is simulated or was lost with its worker, or its log has expired"));
        } catch (IOException e) {
            throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }
}
