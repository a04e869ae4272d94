package io.mergeq.simulator.whatif;

import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.mergeq.api.WhatIfReport.Figures;
import io.mergeq.core.model.FinalState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Computes the figures of the recorded changes and of the replayed ones alike. */
final class FigureCollector {
    private final List<Long> latenciesMs = new ArrayList<>();

    /** {@code qualifiedAtMs} is on the clock of {@code ending}. */
    void addChange(long qualifiedAtMs, RecordedChange.Ending ending) {
        if (ending.state() == FinalState.LANDED) {
            latenciesMs.add(ending.resolvedAtMs() - qualifiedAtMs);
        }
    }

    int getLandedCount() {
        return latenciesMs.size();
    }

    /** At least one change must have landed. */
    Figures computeFigures(double slotTimeMs) {
        return new Figures(
                latenciesMs.size(),
                Math.round(Stats.meanOf(latenciesMs)),
                Math.round(Quantiles.median().compute(latenciesMs)),
                Math.round(Quantiles.percentiles().index(99).compute(latenciesMs)),
                Math.round(slotTimeMs / 60_000));
    }

    /** Returns the median of each figure over {@code runs}. */
    static Figures computeMedians(List<Figures> runs) {
        return new Figures(
                (int) computeMedian(runs, Figures::landedCount),
                computeMedian(runs, Figures::meanMs),
                computeMedian(runs, Figures::p50Ms),
                computeMedian(runs, Figures::p99Ms),
                computeMedian(runs, Figures::buildMinutes));
    }

    private static long computeMedian(List<Figures> runs, ToLongFunction<Figures> figure) {
        return Math.round(
                Quantiles.median().compute(runs.stream().mapToLong(figure).toArray()));
    }
}
