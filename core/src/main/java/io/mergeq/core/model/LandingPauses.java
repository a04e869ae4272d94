package io.mergeq.core.model;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pauses of one queue, by the scope of the control that began each. They begin and end independently.
 *
 * @param own the pause of this queue alone
 * @param pattern the pause of the queue's pattern
 * @param allQueues the pause of all queues
 * @param freeze the pause of the queue's freeze windows, as of their last update
 */
public record LandingPauses(
        @Nullable LandingPause own,
        @Nullable LandingPause pattern,
        @Nullable LandingPause allQueues,
        @Nullable LandingPause freeze) {
    public static final LandingPauses NONE = new LandingPauses(null, null, null, null);

    /** Returns the strictest pause. Among equally strict ones it is the one that ends last, and then that of the narrowest scope. */
    public @Nullable LandingPause findEffectivePause() {
        return Stream.of(own, pattern, allQueues, freeze)
                .filter(Objects::nonNull)
                .min(LandingPause.STRICTEST_FIRST)
                .orElse(null);
    }

    public Stream<LandingPause> streamManualPauses() {
        return Stream.of(own, pattern, allQueues).filter(Objects::nonNull);
    }

    public LandingPauses withOwn(@Nullable LandingPause pause) {
        return new LandingPauses(pause, pattern, allQueues, freeze);
    }

    public LandingPauses withPattern(@Nullable LandingPause pause) {
        return new LandingPauses(own, pause, allQueues, freeze);
    }

    public LandingPauses withAllQueues(@Nullable LandingPause pause) {
        return new LandingPauses(own, pattern, pause, freeze);
    }

    public LandingPauses withFreeze(@Nullable LandingPause pause) {
        return new LandingPauses(own, pattern, allQueues, pause);
    }

    /** Omits the manual pauses that end by {@code timeMs}. */
    public LandingPauses withoutExpired(long timeMs) {
        return new LandingPauses(
                omitIfExpired(own, timeMs), omitIfExpired(pattern, timeMs), omitIfExpired(allQueues, timeMs), freeze);
    }

    private static @Nullable LandingPause omitIfExpired(@Nullable LandingPause pause, long timeMs) {
        return pause == null || pause.getEndMs() <= timeMs ? null : pause;
    }
}
