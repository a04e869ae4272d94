package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a list of changes.
 *
 * @param nextCursor the {@code cursor} of the next page; absent on the last page
 */
public record ChangePage(
        List<ChangeSummary> changes, @Nullable String nextCursor) {}
