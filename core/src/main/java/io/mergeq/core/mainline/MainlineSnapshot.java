package io.mergeq.core.mainline;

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
        Map<Integer, Long> minAnalysisSequences) {}
