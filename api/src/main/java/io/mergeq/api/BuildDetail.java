package io.mergeq.api;

import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.ledger.CancelReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One build of a change. {@code result} and {@code finishedAtMs} are absent while it holds its slot. */
public record BuildDetail(
        String id,
        BuildKind kind,
        BuildState state,
        int assumesLandedCount,
        List<String> assumesLanded,
        int assumesNotLandedCount,
        List<String> assumesNotLanded,
        String worker,
        @Nullable String jobUrl,
        long fundedAtMs,
        @Nullable Long finishedAtMs,
        @Nullable BuildResult result,
        List<String> failedTargets,
        @Nullable CancelReason cancelReason) {}
