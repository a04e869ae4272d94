package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.AUTHOR_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.DEFECT_RATE;
import static io.mergeq.simulator.generator.LoadParameter.HOURS;
import static io.mergeq.simulator.generator.LoadParameter.PACKAGE_GRAPH;

import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.simulator.Oracle;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Builds a workload whose order, authors, sizes and targets come from commits, and whose ground truth is drawn. */
public final class WorkloadImporter {
    private static final int MAX_COPY_COUNT = 127;

    /** Draws the ground truth of a change, whose {@code targets} include those of its stack ancestors. */
    private interface SimulationSource {
        SimulationSpec drawSimulation(
                ArrivalScaling.Arrival arrival,
                TargetEdit edit,
                List<String> targets,
                List<WorkloadChange> recentChanges);
    }

    private final LoadDescription load;
    private final long seed;
    private final int maxStackLength;
    private final List<ImportedCommit> commits;
    private final double[] poissonArrivalsS;
    private final int[] linesChanged;
    private final double[] sizeDeviations;
    private final Map<String, Integer> authorIndexes = new HashMap<>();

    private WorkloadImporter(List<ImportedCommit> commits, LoadDescription load, long seed, int maxStackLength) {
        this.maxStackLength = maxStackLength;
        this.poissonArrivalsS = WorkloadGenerator.drawArrivalsS(load, seed);
        commits.forEach(this::getAuthorIndex);
        this.load = load.withValue(AUTHOR_COUNT, authorIndexes.size());
        this.seed = seed;
        this.commits = commits;
        Sampler sampler = new Sampler(seed, -4);
        this.linesChanged = commits.stream()
                .mapToInt(commit ->
                        commit.linesChanged().orElseGet(() -> WorkloadGenerator.toLinesChanged(sampler.drawGaussian())))
                .toArray();
        this.sizeDeviations = standardizeSizes(linesChanged);
    }

    /** Returns false for the parameters that the commits replace. */
    public static boolean usesParameter(LoadParameter parameter) {
        return switch (parameter) {
            case AUTHOR_COUNT,
                    TARGET_COUNT,
                    ZIPF_EXPONENT,
                    ZIPF_OFFSET,
                    MEAN_TARGET_COUNT,
                    WIDE_CHANGE_RATE,
                    WIDE_TARGET_COUNT,
                    REVERSE_DEPENDENCY_COUNT,
                    STACK_RATE,
                    MEAN_STACK_LENGTH,
                    DRIFT_TARGET_SHIFT -> false;
            case PAIR_CONFLICT_RATE, COMPILE_ERROR_RATE -> true;
            default -> !MonorepoGenerator.OWN_PARAMETERS.contains(parameter);
        };
    }

    /** Returns the number of commits that fill the arrival period of {@code load}. */
    public static int getRequiredCommitCount(LoadDescription load, long seed) {
        return WorkloadGenerator.drawArrivalsS(load.drawValues(seed), seed).length;
    }

    /**
     * Returns a workload with one change per commit, as a pure function of the arguments.
     *
     * @param commits oldest first; at least one and at most {@link #getRequiredCommitCount}
     * @param maxStackLength how many consecutive commits of one author form a stack
     */
    public static Workload importCommits(
            List<ImportedCommit> commits,
            TargetGranularity granularity,
            LoadDescription load,
            long seed,
            int maxStackLength) {
        WorkloadImporter importer = new WorkloadImporter(commits, load.drawValues(seed), seed, maxStackLength);
        if (granularity instanceof TargetGranularity.Graph graph) {
            List<TargetEdit> edits = commits.stream().map(graph.findEdit()).toList();
            return graph.meanCount() == null
                    ? importer.createWorkload(edits, 1)
                    : searchWorkload(
                            MAX_COPY_COUNT - 1,
                            graph.meanCount(),
                            index -> importer.createWorkload(edits, MAX_COPY_COUNT - index));
        }
        PathTree tree = new PathTree(commits);
        return granularity instanceof TargetGranularity.DirectoryDepth depth
                ? importer.createWorkload(tree.groupByDepth(depth.maxDepth()))
                : searchWorkload(
                        commits.size(),
                        ((TargetGranularity.MeanDependencies) granularity).meanCount(),
                        commitCount -> importer.createWorkload(tree.groupByCommitCount(commitCount)));
    }

    /** Bisects the arguments of {@code createWorkload} from 0 to {@code maxArgument}; the dependency count grows with them. */
    private static Workload searchWorkload(
            int maxArgument, double expectedMeanCount, IntFunction<Workload> createWorkload) {
        int bestArgument = 0;
        double bestError = Double.POSITIVE_INFINITY;
        int lower = 0;
        int upper = maxArgument;
        while (lower <= upper) {
            int middle = (lower + upper) / 2;
            double error = Oracle.computeMeanDependencyCount(createWorkload.apply(middle)) - expectedMeanCount;
            if (Math.abs(error) < bestError) {
                bestError = Math.abs(error);
                bestArgument = middle;
            }
            if (error < 0) {
                lower = middle + 1;
            } else {
                upper = middle - 1;
            }
        }
        return createWorkload.apply(bestArgument);
    }

    private Workload createWorkload(List<List<String>> targetsByCommit) {
        return createWorkload(
                targetsByCommit.stream()
                        .map(targets -> new TargetEdit(targets, targets))
                        .toList(),
                1);
    }

    private Workload createWorkload(List<TargetEdit> editsByCommit, int copyCount) {
        List<ArrivalScaling.Arrival> arrivals =
                ArrivalScaling.drawArrivals(commits, poissonArrivalsS, copyCount, new Sampler(seed, -5));
        List<TargetEdit> edits = new ArrayList<>(editsByCommit);
        if (copyCount > 1) {
            arrivals.forEach(arrival -> edits.set(
                    arrival.commitIndex(),
                    edits.get(arrival.commitIndex()).withPrefix("copy" + arrival.copyIndex() + "/")));
        }
        TargetRanking ranking =
                rankTargets(edits.stream().map(TargetEdit::affected).toList());
        SimulationSource groundTruth = createSimulationSource(ranking);
        Sampler sampler = new Sampler(seed, -1);
        List<WorkloadChange> changes = new ArrayList<>();
        RecentChangeWindow window = new RecentChangeWindow(changes);
        WorkloadChange[] latestByCopy = new WorkloadChange[copyCount];
        int[] stackLengths = new int[copyCount];
        for (ArrivalScaling.Arrival arrival : arrivals) {
            int index = arrival.commitIndex();
            int copyIndex = arrival.copyIndex();
            ImportedCommit commit = commits.get(index);
            WorkloadChange latest = latestByCopy[copyIndex];
            WorkloadChange parent = latest != null
                            && stackLengths[copyIndex] < maxStackLength
                            && latest.author().equals(commit.author())
                    ? latest
                    : null;
            stackLengths[copyIndex] = parent == null ? 1 : stackLengths[copyIndex] + 1;
            List<String> targets = parent == null
                    ? edits.get(index).affected()
                    : Stream.concat(edits.get(index).affected().stream(), parent.targets().stream())
                            .distinct()
                            .sorted()
                            .toList();
            latestByCopy[copyIndex] = new WorkloadChange(
                    commit.id(),
                    arrival.submitS(),
                    commit.author(),
                    targets,
                    linesChanged[index],
                    parent == null ? null : parent.id(),
                    WorkloadGenerator.drawCancelS(load, sampler, arrival.submitS()),
                    groundTruth.drawSimulation(
                            arrival, edits.get(index), targets, window.getRecentChanges(arrival.submitS())));
            changes.add(latestByCopy[copyIndex]);
        }
        double lengthS = commits.size() < poissonArrivalsS.length
                ? poissonArrivalsS[commits.size() - 1]
                : load.getValue(HOURS) * 3600;
        return new Workload(WorkloadGenerator.createHeader(load, seed, lengthS, ranking), changes);
    }

    /** Returns the causes of failure of the generator that {@code load} selects. */
    private SimulationSource createSimulationSource(TargetRanking ranking) {
        Sampler sampler = new Sampler(seed, -2);
        if (load.getValue(PACKAGE_GRAPH) == 0) {
            GroundTruthGenerator groundTruth =
                    new GroundTruthGenerator(load, seed, new Timeline(load), ranking, sampler);
            return (arrival, edit, targets, recentChanges) -> groundTruth.drawSimulation(
                    new ChangeDraft(
                            arrival.submitS(),
                            getAuthorIndex(commits.get(arrival.commitIndex())),
                            edit.affected(),
                            sizeDeviations[arrival.commitIndex()]),
                    recentChanges);
        }
        PackageGroundTruth groundTruth = new PackageGroundTruth(load, ranking, sampler);
        return (arrival, edit, targets, recentChanges) -> {
            double defectProbability = PackageGroundTruth.computeDefectProbability(
                    load.getValue(DEFECT_RATE), sizeDeviations[arrival.commitIndex()], targets);
            List<Defect> defects = groundTruth.drawDefects(
                    commits.get(arrival.commitIndex()).id(), edit, defectProbability, recentChanges);
            return groundTruth.drawSimulation(arrival.submitS(), targets, defects);
        };
    }

    private int getAuthorIndex(ImportedCommit commit) {
        return authorIndexes.computeIfAbsent(commit.author(), author -> authorIndexes.size());
    }

    private static TargetRanking rankTargets(List<List<String>> targetsByCommit) {
        Map<String, Integer> commitCounts = new TreeMap<>();
        targetsByCommit.forEach(targets -> targets.forEach(target -> commitCounts.merge(target, 1, Integer::sum)));
        List<String> rankedTargets = commitCounts.entrySet().stream()
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
        return (rank, timeS) -> rankedTargets.get(rank % rankedTargets.size());
    }

    /** Measures sizes against the repository's own distribution, so that the defect rate is the requested one. */
    private static double[] standardizeSizes(int[] linesChanged) {
        double[] logSizes =
                Arrays.stream(linesChanged).mapToDouble(StrictMath::log1p).toArray();
        double mean = Arrays.stream(logSizes).average().orElseThrow();
        double standardDeviation = Math.sqrt(Arrays.stream(logSizes)
                .map(size -> (size - mean) * (size - mean))
                .average()
                .orElseThrow());
        return Arrays.stream(logSizes)
                .map(size -> (size - mean) / Math.max(standardDeviation, 1e-6))
                .toArray();
    }
}
