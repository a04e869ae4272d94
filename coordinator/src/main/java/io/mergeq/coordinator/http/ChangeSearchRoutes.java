package io.mergeq.coordinator.http;

import io.mergeq.api.ApiLimits;
import io.mergeq.api.ChangeFlag;
import io.mergeq.api.ChangeState;
import io.mergeq.api.TextChecks;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.reporting.ChangeSearch;
import io.mergeq.coordinator.reporting.QueueReporters;
import java.time.Clock;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Searches the pending changes and the latest final ones. */
record ChangeSearchRoutes(QueueAccess access, ReadExecutor reads, QueueCache<QueueReporters> reporters, Clock clock) {
    private static final int DEFAULT_PAGE_SIZE = 100;

    void registerRoutes(ApiRouter router) {
        var reader = reads.batchGroupedReads(
                "search",
                (ChangeSearch search, Set<ChangeSearch.Request> requests) ->
                        search.searchChanges(requests, clock.millis()));
        router.addRead(
                "/v1/change-search",
                call -> reader.apply(
                                reporters
                                        .getValue(access.openBranchQueue(call, Level.READ))
                                        .search(),
                                parseRequest(call))
                        .thenApply(Optional::orElseThrow),
                "queue",
                "query",
                "target",
                "state",
                "flag",
                "offset",
                "limit");
    }

    private static ChangeSearch.Request parseRequest(ApiCall call) {
        String query = Objects.requireNonNullElse(call.findParameter("query"), "");
        String target = call.findParameter("target");
        TextChecks.checkText("query", query, ApiLimits.MAX_TARGET_LENGTH);
        if (target != null) {
            TextChecks.checkName("target", target, ApiLimits.MAX_TARGET_LENGTH);
        }
        return new ChangeSearch.Request(
                new ChangeSearch.Filter(query, target),
                call.findEnumParameter("state", ChangeState.class),
                call.findEnumParameter("flag", ChangeFlag.class),
                call.getLongParameter("offset", 0, 0, Integer.MAX_VALUE),
                call.getPageSize(DEFAULT_PAGE_SIZE, ApiLimits.MAX_CHANGE_PAGE_SIZE));
    }
}
