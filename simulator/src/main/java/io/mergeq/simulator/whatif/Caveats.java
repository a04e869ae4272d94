package io.mergeq.simulator.whatif;

import com.google.common.collect.Iterables;
import io.mergeq.api.WhatIfReport.Figures;
import io.mergeq.api.WhatIfReport.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * Says what limits the accuracy of a replay.
 *
 * @param budgets those that were in force in the period, in ascending order
 */
record Caveats(
        Result recorded, List<Integer> budgets, long farmSlotCount, double slotsPerBuild, boolean assumesGroupCost) {
    private static final double MAX_ERROR = 0.2;
    private static final int MIN_LANDED_COUNT_FOR_P99 = 500;

    List<String> listCaveats(List<Result> replays) {
        Figures actual = Objects.requireNonNull(recorded.figures());
        List<String> caveats = new ArrayList<>();
        for (Result replay : replays) {
            Figures figures = replay.figures();
            if (replay.budget() == recorded.budget() && figures != null) {
                checkFigure("p50", figures.p50Ms(), actual.p50Ms(), caveats);
                checkFigure("p99", figures.p99Ms(), actual.p99Ms(), caveats);
            }
        }
        if (budgets.size() > 1) {
            caveats.add("The budget varied between " + budgets.get(0) + " and " + Iterables.getLast(budgets)
                    + " in the period, whereas each replay keeps one budget.");
        }
        if (replays.stream().anyMatch(replay -> replay.budget() > farmSlotCount)) {
            caveats.add("The farm has about " + farmSlotCount + " slots. A larger budget may need more workers.");
        }
        if (assumesGroupCost && replays.stream().anyMatch(replay -> replay.budget() < recorded.budget())) {
            caveats.add(
                    "The period has too few groups to show their cost, so a group is assumed to take as long as its longest member."
                            + " If your builds grow with their targets, a lower budget is slower than shown.");
        }
        if (slotsPerBuild > 1) {
            caveats.add(String.format(
                    Locale.ROOT,
                    "Required jobs are approximated: each build takes %.1f slots of any worker.",
                    slotsPerBuild));
        }
        if (actual.landedCount() < MIN_LANDED_COUNT_FOR_P99) {
            caveats.add("Only " + actual.landedCount() + " changes landed, so p99 depends on the slowest few.");
        }
        return caveats;
    }

    private void checkFigure(String name, long replayedMs, long recordedMs, List<String> caveats) {
        double error = (double) replayedMs / Math.max(1, recordedMs) - 1;
        if (Math.abs(error) > MAX_ERROR) {
            caveats.add(
                    "At the recorded budget, the replay's " + name + " is " + Math.round(100 * Math.abs(error)) + "% "
                            + (error < 0 ? "below" : "above")
                            + " the recorded one, so compare the replays only with each other."
                            + " They omit slow pushes, direct pushes, merge conflicts and lost workers.");
        }
    }
}
