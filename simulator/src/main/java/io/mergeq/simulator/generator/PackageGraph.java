package io.mergeq.simulator.generator;

import static io.mergeq.simulator.generator.LoadParameter.GRAPH_SEED;
import static io.mergeq.simulator.generator.LoadParameter.TARGET_COUNT;
import static io.mergeq.simulator.generator.LoadParameter.ZIPF_EXPONENT;
import static io.mergeq.simulator.generator.LoadParameter.ZIPF_OFFSET;

import io.mergeq.api.simulation.FieldChecks;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Packages that depend on packages of lower index, and how often each is edited. The last packages form a second project, in which most changes overlap. */
final class PackageGraph implements TargetRanking {
    /** The packages of lowest index, on which most others depend. They have no popularity rank. */
    static final int LIBRARY_COUNT = 40;

    private static final int MAX_PACKAGE_COUNT = 30_000;
    private static final int INDEPENDENT_PACKAGE_COUNT = 11;
    private static final List<Integer> DIRECT_DEPENDENCY_COUNTS = List.of(0, 1, 1, 2);
    private static final int DENSE_PACKAGE_COUNT = 250;
    private static final List<Integer> DENSE_DEPENDENCY_COUNTS = List.of(2, 3, 4);

    private final BitSet[] affectedByPackage;
    private final List<Integer> packagesByRank;
    private final double[] cumulativeWeights;

    PackageGraph(LoadDescription load) {
        int packageCount = load.getInteger(TARGET_COUNT);
        FieldChecks.requireRange(
                "target_count (with package_graph)", packageCount, 2 * LIBRARY_COUNT, MAX_PACKAGE_COUNT);
        Sampler sampler = new Sampler(load.getInteger(GRAPH_SEED), 0);
        affectedByPackage = Stream.generate(BitSet::new)
                .limit(packageCount + DENSE_PACKAGE_COUNT)
                .toArray(BitSet[]::new);
        drawDependencies(0, packageCount, DIRECT_DEPENDENCY_COUNTS, sampler);
        packagesByRank = sampler.drawPermutation(
                IntStream.range(LIBRARY_COUNT, packageCount).boxed().toList());
        cumulativeWeights = new double[packagesByRank.size()];
        double totalWeight = 0;
        for (int rank = 0; rank < cumulativeWeights.length; rank++) {
            totalWeight += StrictMath.pow(rank + load.getValue(ZIPF_OFFSET), -load.getValue(ZIPF_EXPONENT));
            cumulativeWeights[rank] = totalWeight;
        }
        drawDependencies(packageCount, DENSE_PACKAGE_COUNT, DENSE_DEPENDENCY_COUNTS, sampler);
    }

    private void drawDependencies(int firstPackage, int packageCount, List<Integer> dependencyCounts, Sampler sampler) {
        for (int index = packageCount - 1; index >= 0; index--) {
            BitSet affected = affectedByPackage[firstPackage + index];
            affected.set(firstPackage + index);
            int dependencyCount = index < INDEPENDENT_PACKAGE_COUNT ? 0 : sampler.drawElement(dependencyCounts);
            for (int draw = 0; draw < dependencyCount; draw++) {
                affectedByPackage[firstPackage + (int) (index * StrictMath.pow(sampler.drawUniform(0, 1), 3))].or(
                        affected);
            }
        }
    }

    @Override
    public String getTarget(int rank, double timeS) {
        return formatTarget(getPackage(rank));
    }

    int getPackage(int rank) {
        return packagesByRank.get(rank);
    }

    int drawPackage(Sampler sampler) {
        int index = Arrays.binarySearch(
                cumulativeWeights, sampler.drawUniform(0, cumulativeWeights[cumulativeWeights.length - 1]));
        return getPackage(index < 0 ? -index - 1 : index);
    }

    int drawDensePackage(Sampler sampler) {
        return affectedByPackage.length
                - DENSE_PACKAGE_COUNT
                + (int) (DENSE_PACKAGE_COUNT * StrictMath.pow(sampler.drawUniform(0, 1), 1.3));
    }

    /** Returns {@code editedPackages} and everything that depends on them. */
    BitSet findAffectedPackages(IntStream editedPackages) {
        BitSet affected = new BitSet();
        editedPackages.forEachOrdered(index -> affected.or(affectedByPackage[index]));
        return affected;
    }

    static List<String> listTargets(BitSet packages) {
        return packages.stream().mapToObj(PackageGraph::formatTarget).sorted().toList();
    }

    private static String formatTarget(int index) {
        return ("p" + index).intern();
    }
}
