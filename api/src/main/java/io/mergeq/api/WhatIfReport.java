package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replay of the cluster's history at other budgets.
 *
 * @param progressPercent from 0 to 100
 * @param refusal why there is no answer; present only in the state {@code refused}
 * @param recorded what really happened, with the number of slots that were in use for most of the period
 * @param replays the finished replays in ascending order of budget. The one at the budget of {@code recorded} shows how far to trust the others
 * @param caveats sentences about what limits the accuracy for this period
 */
public record WhatIfReport(
        State state,
        int progressPercent,
        @Nullable String refusal,
        @Nullable Result recorded,
        List<Result> replays,
        List<String> caveats) {
    public static final int MAX_BUDGET_COUNT = 6;
    public static final int MAX_BUDGET = 100_000;

    public static final WhatIfReport STARTED = new WhatIfReport(State.RUNNING, 0, null, null, List.of(), List.of());

    public enum State {
        RUNNING,
        FINISHED,
        REFUSED
    }

    /** Has either {@code figures}, or a {@code failure} that says why the replay at {@code budget} did not finish. */
    public record Result(
            int budget, @Nullable Figures figures, @Nullable String failure) {}

    /** The submit-to-land latency of the period's landed changes, and the slot time of all its builds. */
    public record Figures(int landedCount, long meanMs, long p50Ms, long p99Ms, long buildMinutes) {}

    public static WhatIfReport createRefusal(String refusal) {
        return new WhatIfReport(State.REFUSED, 100, refusal, null, List.of(), List.of());
    }
}
