package io.mergeq.core.state;

import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.LandingRange;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.MainlineRewrite;
import io.mergeq.core.model.MainlineRollback;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable copy of what the queue knows about the git remote. {@code MainlineState} documents the fields. */
public record MainlineSnapshot(
        @Nullable String commit,
        @Nullable LandingIntent intent,
        @Nullable MainlineBreakage breakage,
        @Nullable MainlineRewrite lastRewrite,
        @Nullable String remoteError,
        List<String> unverifiedTargets,
        List<String> checkTargets,
        List<String> pushedTargets,
        List<String> modifiedTargets,
        int failedCheckCount,
        long firstCandidateFixSequence,
        Map<Integer, Long> minAnalysisSequences,
        long position,
        long fencePosition,
        @Nullable MainlineRollback rollback,
        List<LandingRange> acceptedLosses) {}
