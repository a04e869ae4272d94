package io.mergeq.api;

import java.util.List;

/** One page of the {@code matchCount} changes that match a search at {@code timeMs}. */
public record ChangeSearchPage(long timeMs, int matchCount, List<ChangeSummary> changes) {}
