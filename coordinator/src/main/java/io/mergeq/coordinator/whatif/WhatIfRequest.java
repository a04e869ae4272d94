package io.mergeq.coordinator.whatif;

import com.google.common.collect.ImmutableSortedSet;
import io.mergeq.coordinator.reporting.TimeRange;

/** Asks for the figures of the changes that became final in {@code range}, at each of {@code budgets}. */
public record WhatIfRequest(TimeRange range, ImmutableSortedSet<Integer> budgets) {}
