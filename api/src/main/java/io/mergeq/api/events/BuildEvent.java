package io.mergeq.api.events;

import org.jspecify.annotations.Nullable;

/** A {@link LogEvent} about one build. */
interface BuildEvent {
    @Nullable
    String head();
}
