package io.mergeq.core.model;

import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pauses of one queue, by the scope of the control that began each. They begin and end independently.
 *
 * @param own the pause of this queue alone
 * @param pattern the pause of the queue's pattern
 * @param allQueues the pause of all queues
 */
public record LandingPauses(
        @Nullable LandingPause own,
        @Nullable LandingPause pattern,
        @Nullable LandingPause allQueues) {
    public static final LandingPauses NONE = new LandingPauses(null, null, null);

    /** Returns the strictest pause, and among equally strict ones that of the narrowest scope. */
    public @Nullable LandingPause findEffectivePause() {
        return Stream.of(own, pattern, allQueues)
                .filter(Objects::nonNull)
                .min(Comparator.comparing(LandingPause::allowUrgent))
                .orElse(null);
    }

    public LandingPauses withOwn(@Nullable LandingPause pause) {
        return new LandingPauses(pause, pattern, allQueues);
    }

    public LandingPauses withPattern(@Nullable LandingPause pause) {
        return new LandingPauses(own, pause, allQueues);
    }

    public LandingPauses withAllQueues(@Nullable LandingPause pause) {
        return new LandingPauses(own, pattern, pause);
    }
}
