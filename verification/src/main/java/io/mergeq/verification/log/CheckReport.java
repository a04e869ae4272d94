package io.mergeq.verification.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of checking a log.
 *
 * @param promises the promises that were checked; all of them hold if {@code violation} is null
 */
public record CheckReport(
        List<Promise> promises, long eventCount, @Nullable Violation violation) {}
