package io.mergeq.core.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The values in which a queue differs from the configuration of the coordinators and workers. A null component keeps the configured value.
 *
 * @param mergeMethod {@code squash} or {@code merge}
 * @param targetCommand prints the target graph; if it is empty, the branch's targets file is used
 */
public record QueueOverrides(
        @Nullable String mergeMethod,
        @Nullable String targetCommand,
        @Nullable String buildCommand,
        @Nullable Long buildTimeoutMs,
        @Nullable PassReuse passReuse) {
    public static final QueueOverrides NONE = new QueueOverrides(null, null, null, null);

    /** Creates overrides with the default {@code passReuse}. */
    public QueueOverrides(
            @Nullable String mergeMethod,
            @Nullable String targetCommand,
            @Nullable String buildCommand,
            @Nullable Long buildTimeoutMs) {
        this(mergeMethod, targetCommand, buildCommand, buildTimeoutMs, null);
    }

    public PassReuse getPassReuse() {
        return Objects.requireNonNullElse(passReuse, PassReuse.STRICT);
    }

    /** Returns whether replacing {@code previous} may switch from squashing to merge commits. The configured method is unknown here. */
    public boolean mayEndSquashing(QueueOverrides previous) {
        return !Objects.equals(mergeMethod, previous.mergeMethod)
                && !"squash".equals(mergeMethod)
                && !"merge".equals(previous.mergeMethod);
    }
}
