package io.mergeq.api.events;

import org.jspecify.annotations.Nullable;

/** A {@link LogEvent} about one build. */
public interface BuildEvent {
    @Nullable
    String head();

    String build();
}
