package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.AUTHOR_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.HOURS;

import io.mergeq.simulator.Oracle;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Builds a workload whose order, authors, sizes and targets come from commits, and whose ground truth is drawn. */
public final class WorkloadImporter {
    private final LoadDescription load;
    private final long seed;
    private final int maxStackLength;
    private final List<ImportedCommit> commits;
    private final double lengthS;
    private final double[] arrivalsS;
    private final int[] linesChanged;
    private final double[] sizeDeviations;
    private final Map<String, Integer> authorIndexes = new HashMap<>();

    private WorkloadImporter(List<ImportedCommit> commits, LoadDescription load, long seed, int maxStackLength) {
        this.maxStackLength = maxStackLength;
        double[] poissonArrivalsS = WorkloadGenerator.drawArrivalsS(load, seed);
        commits.forEach(this::getAuthorIndex);
        this.load = load.withValue(AUTHOR_COUNT, authorIndexes.size());
        this.seed = seed;
        this.commits = commits;
        this.arrivalsS = ArrivalScaling.scaleArrivalsS(commits, poissonArrivalsS);
        this.lengthS =
                commits.size() < poissonArrivalsS.length ? arrivalsS[commits.size() - 1] : load.getValue(HOURS) * 3600;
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
            default -> !MonorepoGenerator.OWN_PARAMETERS.contains(parameter);
        };
    }

    /** Returns the number of commits that fill the arrival period of {@code load}. */
    public static int getRequiredCommitCount(LoadDescription load, long seed) {
        return WorkloadGenerator.drawArrivalsS(load, seed).length;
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
        WorkloadImporter importer = new WorkloadImporter(commits, load, seed, maxStackLength);
        PathTree tree = new PathTree(commits);
        return granularity instanceof TargetGranularity.DirectoryDepth depth
                ? importer.createWorkload(tree.groupByDepth(depth.maxDepth()))
                : importer.searchGranularity(tree, ((TargetGranularity.MeanDependencies) granularity).meanCount());
    }

    /** Bisects the commit count above which a directory is split; the dependency count grows with it. */
    private Workload searchGranularity(PathTree tree, double expectedMeanCount) {
        int bestCommitCount = 0;
        double bestError = Double.POSITIVE_INFINITY;
        int lower = 0;
        int upper = commits.size();
        while (lower <= upper) {
            int middle = (lower + upper) / 2;
            double error = Oracle.computeMeanDependencyCount(createWorkload(tree.groupByCommitCount(middle)))
                    - expectedMeanCount;
            if (Math.abs(error) < bestError) {
                bestError = Math.abs(error);
                bestCommitCount = middle;
            }
            if (error < 0) {
                lower = middle + 1;
            } else {
                upper = middle - 1;
            }
        }
        return createWorkload(tree.groupByCommitCount(bestCommitCount));
    }

    private Workload createWorkload(List<List<String>> targetsByCommit) {
        TargetRanking ranking = rankTargets(targetsByCommit);
        GroundTruthGenerator groundTruth =
                new GroundTruthGenerator(load, seed, new Timeline(load), ranking, new Sampler(seed, -2));
        Sampler sampler = new Sampler(seed, -1);
        List<WorkloadChange> changes = new ArrayList<>();
        RecentChangeWindow window = new RecentChangeWindow(changes);
        int stackLength = 0;
        for (int index = 0; index < commits.size(); index++) {
            ImportedCommit commit = commits.get(index);
            double submitS = arrivalsS[index];
            WorkloadChange parent = index > 0
                            && stackLength < maxStackLength
                            && commits.get(index - 1).author().equals(commit.author())
                    ? changes.get(index - 1)
                    : null;
            stackLength = parent == null ? 1 : stackLength + 1;
            SortedSet<String> targets = new TreeSet<>(targetsByCommit.get(index));
            targets.addAll(parent == null ? List.of() : parent.targets());
            ChangeDraft draft =
                    new ChangeDraft(submitS, getAuthorIndex(commit), targetsByCommit.get(index), sizeDeviations[index]);
            changes.add(new WorkloadChange(
                    commit.id(),
                    submitS,
                    commit.author(),
                    List.copyOf(targets),
                    linesChanged[index],
                    parent == null ? null : parent.id(),
                    WorkloadGenerator.drawCancelS(load, sampler, submitS),
                    groundTruth.drawSimulation(draft, window.getRecentChanges(submitS))));
        }
        return new Workload(WorkloadGenerator.createHeader(load, seed, lengthS, ranking), changes);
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
