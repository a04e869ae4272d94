package io.mergeq.coordinator.http;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.Ints;
import io.mergeq.api.ApiException;
import io.mergeq.api.WhatIfReport;
import io.mergeq.coordinator.whatif.WhatIfRequest;
import io.mergeq.coordinator.whatif.WhatIfService;
import java.util.List;
import java.util.Objects;

/** Serves replays of the history at other budgets. They cover every queue, because the queues share the budget. */
record WhatIfRoutes(QueueAccess access, WhatIfService replays) {
    void registerRoutes(ApiRouter router) {
        router.addRead("/v1/what-if", this::pollReplay, "budgets", "since_ms", "until_ms");
    }

    private WhatIfReport pollReplay(ApiCall call) {
        call.requireAdministrator("replay the history");
        access.requireWholeHistory(call);
        ImmutableSortedSet<Integer> budgets = parseBudgets(Strings.nullToEmpty(call.findParameter("budgets")));
        if (call.findParameter("until_ms") == null) {
            throw ApiException.forField("until_ms", "is required, so that a repeated request names the same replay");
        }
        return replays.pollReplay(new WhatIfRequest(StatisticsRoutes.readRange(call), budgets));
    }

    private static ImmutableSortedSet<Integer> parseBudgets(String text) {
        List<Integer> budgets = Splitter.on(',')
                .trimResults()
                .splitToStream(text)
                .map(element -> Objects.requireNonNullElse(Ints.tryParse(element), 0))
                .toList();
        if (budgets.size() > WhatIfReport.MAX_BUDGET_COUNT
                || budgets.stream().anyMatch(budget -> budget < 1 || budget > WhatIfReport.MAX_BUDGET)) {
            throw ApiException.forField(
                    "budgets",
                    "must be 1 to " + WhatIfReport.MAX_BUDGET_COUNT + " integers between 1 and "
                            + WhatIfReport.MAX_BUDGET + ", separated by commas, got '" + text + "'");
        }
        return ImmutableSortedSet.copyOf(budgets);
    }
}
