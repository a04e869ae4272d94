package io.mergeq.planner.inference;

import java.util.List;

/** One joint hypothesis about a group of failures: exactly {@code unsoundChanges} are to blame for them. */
public record Explanation(List<ChangeBelief> unsoundChanges, double probability) {}
