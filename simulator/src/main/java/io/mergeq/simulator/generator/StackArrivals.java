package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.AUTHOR_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.BOT_WAVE_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.CHANGES_PER_HOUR;
import static io.mergeq.simulator.generator.LoadParameter.DEFECT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.DENSE_EDIT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.EPISODE_HOT_EDIT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.HOURS;
import static io.mergeq.simulator.generator.LoadParameter.LIBRARY_EDIT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.ROOT_EDIT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.STACK_RATE;
import static io.mergeq.simulator.generator.LoadParameter.TARGET_COUNT;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Draws when stacks arrive in a {@link PackageGraph}, and which packages each of their changes edits. */
record StackArrivals(LoadDescription load, PackageGraph graph, Timeline timeline, Sampler sampler) {
    private static final int MAX_STACK_LENGTH = 8;
    private static final double REPEATED_EDIT_PROBABILITY = 0.5;
    private static final List<Integer> EDIT_COUNTS = List.of(1, 1, 1, 2, 3);

    private static final int BOT_CHANGE_COUNT = 350;
    private static final int BOT_PACKAGE_COUNT = 30;
    private static final double BOT_WAVE_DURATION_S = 300;
    private static final List<Double> BOT_DEFECT_RATES = List.of(0.5, 0.0, 0.25);

    /** One submission. {@code editedPackages} has an element for each change. */
    record Arrival(double submitS, String author, List<BitSet> editedPackages, double defectRate) {}

    List<Arrival> drawArrivals(long seed) {
        double meanLength = IntStream.range(0, MAX_STACK_LENGTH)
                .mapToDouble(depth -> StrictMath.pow(load.getValue(STACK_RATE), depth))
                .sum();
        LoadDescription stackLoad = load.withValue(CHANGES_PER_HOUR, load.getValue(CHANGES_PER_HOUR) / meanLength);
        List<Arrival> arrivals = new ArrayList<>();
        for (double submitS : WorkloadGenerator.drawArrivalsS(stackLoad, seed)) {
            arrivals.add(drawStack(submitS));
        }
        for (int waveIndex = 0; waveIndex < load.getInteger(BOT_WAVE_COUNT); waveIndex++) {
            for (int count = 0; count < BOT_CHANGE_COUNT; count++) {
                arrivals.add(drawBotChange(waveIndex));
            }
        }
        arrivals.sort(Comparator.comparingDouble(Arrival::submitS));
        return arrivals;
    }

    private Arrival drawStack(double submitS) {
        List<BitSet> edits = new ArrayList<>(List.of(drawEdit(submitS)));
        while (edits.size() < MAX_STACK_LENGTH && sampler.drawBoolean(load.getValue(STACK_RATE))) {
            edits.add(sampler.drawBoolean(REPEATED_EDIT_PROBABILITY) ? edits.get(edits.size() - 1) : drawEdit(submitS));
        }
        String author = String.format(Locale.ROOT, "u%04d", sampler.drawIndex(load.getInteger(AUTHOR_COUNT)));
        return new Arrival(submitS, author, edits, load.getValue(DEFECT_RATE));
    }

    private Arrival drawBotChange(int waveIndex) {
        double startS = load.getValue(HOURS) * 3600 * (waveIndex + 1) / (load.getInteger(BOT_WAVE_COUNT) + 1);
        BitSet edit = drawEdit(startS);
        edit.set(graph.getPackage(sampler.drawIndex(BOT_PACKAGE_COUNT)));
        double submitS = Sampler.roundToThousandths(startS + sampler.drawUniform(0, BOT_WAVE_DURATION_S));
        return new Arrival(submitS, "bot", List.of(edit), BOT_DEFECT_RATES.get(waveIndex % BOT_DEFECT_RATES.size()));
    }

    private BitSet drawEdit(double timeS) {
        IntStream popularPackages = IntStream.generate(() -> graph.drawPackage(sampler));
        IntStream edited;
        if (timeline.isInEpisode(timeS) && sampler.drawBoolean(load.getValue(EPISODE_HOT_EDIT_RATE))) {
            edited = IntStream.concat(IntStream.of(graph.getPackage(0)), popularPackages.limit(sampler.drawIndex(2)));
        } else if (sampler.drawIfEnabled(load.getValue(DENSE_EDIT_RATE))) {
            edited = IntStream.of(graph.drawDensePackage(sampler));
        } else if (sampler.drawBoolean(load.getValue(ROOT_EDIT_RATE))) {
            edited = IntStream.range(0, load.getInteger(TARGET_COUNT));
        } else if (sampler.drawBoolean(load.getValue(LIBRARY_EDIT_RATE))) {
            edited = IntStream.of(sampler.drawIndex(PackageGraph.LIBRARY_COUNT));
        } else {
            edited = popularPackages.limit(sampler.drawElement(EDIT_COUNTS));
        }
        return edited.collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
