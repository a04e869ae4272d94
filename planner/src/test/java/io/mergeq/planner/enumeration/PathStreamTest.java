package io.mergeq.planner.enumeration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.mergeq.planner.enumeration.BruteForceEnumerator.ScoredPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PathStreamTest {
    @Property(seed = "1", tries = 200)
    void yieldsExactlyTheBruteForceOrder(@ForAll long seed, @ForAll boolean stacked) {
        Random random = new Random(seed);
        double[] probabilities = random.doubles(random.nextInt(11)).toArray();
        int[] parents = stacked ? drawParents(random, probabilities.length) : createRoots(probabilities.length);

        List<ScoredPath> actual = takePaths(createStream(probabilities, parents), Integer.MAX_VALUE);

        List<ScoredPath> expected = BruteForceEnumerator.sortAllPaths(probabilities, parents);
        assertThat(getExcludedSets(actual)).isEqualTo(getExcludedSets(expected));
        assertSameScores(actual, expected);
    }

    @Property(seed = "2", tries = 200)
    void handlesTiesAndCertainOutcomesDeterministically(@ForAll long seed) {
        Random random = new Random(seed);
        double[] values = {0, 0.1, 0.5, 0.9, 0.9, 1};
        double[] probabilities = random.ints(random.nextInt(10), 0, values.length)
                .mapToDouble(index -> values[index])
                .toArray();
        int[] parents = drawParents(random, probabilities.length);

        List<ScoredPath> actual = takePaths(createStream(probabilities, parents), Integer.MAX_VALUE);

        List<ScoredPath> expected = BruteForceEnumerator.sortAllPaths(probabilities, parents);
        assertThat(Set.copyOf(getExcludedSets(actual))).isEqualTo(Set.copyOf(getExcludedSets(expected)));
        assertSameScores(actual, expected);
        assertThat(takePaths(createStream(probabilities, parents), Integer.MAX_VALUE))
                .isEqualTo(actual);
    }

    @Property(seed = "3", tries = 50)
    void globalHeapYieldsTheBruteForceOrderOfAllHeads(@ForAll long seed) {
        Random random = new Random(seed);
        List<Cursor> cursors = new ArrayList<>();
        List<ScoredPath> expected = new ArrayList<>();
        for (int head = 0; head < 8; head++) {
            double[] probabilities = random.doubles(1 + random.nextInt(6)).toArray();
            int[] parents = drawParents(random, probabilities.length);
            cursors.add(new Cursor(head, createStream(probabilities, parents)));
            expected.addAll(BruteForceEnumerator.sortAllPaths(probabilities, parents));
        }
        expected.sort(Comparator.comparingDouble(ScoredPath::score).reversed());

        List<ScoredPath> actual = mergeStreams(new CandidateHeap<>(), cursors, Integer.MAX_VALUE);

        assertThat(getExcludedSets(actual)).isEqualTo(getExcludedSets(expected));
        assertSameScores(actual, expected);
    }

    @Property(seed = "4", tries = 3)
    void costsKLogKComparisonsFor300Heads(@ForAll long seed) {
        assertComparisonBound(new Random(seed), 300, 10, 16);
    }

    @Property(seed = "5", tries = 3)
    void costsKLogKComparisonsFor1000Dependencies(@ForAll long seed) {
        assertComparisonBound(new Random(seed), 1, 1000, 1000);
    }

    @Test
    void ordersPathsWhoseProductUnderflows() {
        double[] probabilities = IntStream.range(0, 2000)
                .mapToDouble(index -> 0.6 + index * 1e-6)
                .toArray();
        assertThat(Arrays.stream(probabilities).reduce(1, (left, right) -> left * right))
                .isLessThan(Double.MIN_NORMAL);

        List<ScoredPath> paths = takePaths(createStream(probabilities, createRoots(2000)), 2002);

        assertThat(paths.get(0).excluded()).isEmpty();
        for (int index = 0; index < 2000; index++) {
            assertThat(paths.get(index + 1).excluded()).containsExactly(index);
            assertThat(paths.get(index + 1).score())
                    .isFinite()
                    .isLessThan(paths.get(index).score());
        }
        assertThat(paths.get(2001).excluded()).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void enumeratesALongStackFromItsRoot() {
        double[] probabilities = new double[5000];
        Arrays.fill(probabilities, 0.9);

        List<ScoredPath> paths =
                takePaths(createStream(probabilities, IntStream.range(-1, 4999).toArray()), 3);

        assertThat(paths).extracting(path -> path.excluded().size()).containsExactly(5000, 4999, 4998);
    }

    private static void assertComparisonBound(Random random, int headCount, int minDependencies, int maxDependencies) {
        for (int candidateCount : new int[] {100, 800, 6400}) {
            List<Cursor> cursors = new ArrayList<>();
            for (int head = 0; head < headCount; head++) {
                int count = random.nextInt(minDependencies, maxDependencies + 1);
                cursors.add(new Cursor(
                        head, createStream(random.doubles(count, 0.5, 1).toArray(), createRoots(count))));
            }
            CandidateHeap<Cursor> setUpHeap = new CandidateHeap<>();
            mergeStreams(setUpHeap, cursors, 0);
            long setUpCount = setUpHeap.getComparisonCount();
            cursors.forEach(setUpHeap::removeEntry);
            CandidateHeap<Cursor> heap = new CandidateHeap<>();

            assertThat(mergeStreams(heap, cursors, candidateCount)).hasSize(candidateCount);

            long streamCount = cursors.stream()
                    .mapToLong(cursor -> cursor.stream.getComparisonCount())
                    .sum();
            double bound = 4 * candidateCount * Math.log(candidateCount) / Math.log(2);
            assertThat(heap.getComparisonCount() - setUpCount + streamCount)
                    .isBetween((long) candidateCount, (long) bound);
        }
    }

    private static List<ScoredPath> mergeStreams(CandidateHeap<Cursor> heap, List<Cursor> cursors, int limit) {
        cursors.forEach(cursor -> heap.setPriority(cursor, cursor.stream.getScore(0)));
        List<ScoredPath> paths = new ArrayList<>();
        for (Cursor best = heap.peekBest(); best != null && paths.size() < limit; best = heap.peekBest()) {
            paths.add(getPath(best.stream, best.rank++));
            heap.setPriority(best, best.stream.getScore(best.rank));
        }
        return paths;
    }

    private static void assertSameScores(List<ScoredPath> actual, List<ScoredPath> expected) {
        assertThat(actual.stream().mapToDouble(ScoredPath::score).toArray())
                .containsExactly(
                        expected.stream().mapToDouble(ScoredPath::score).toArray(), within(1e-9));
    }

    private static List<Set<Integer>> getExcludedSets(List<ScoredPath> paths) {
        return paths.stream().map(ScoredPath::excluded).toList();
    }

    private static int[] createRoots(int count) {
        return IntStream.generate(() -> -1).limit(count).toArray();
    }

    private static int[] drawParents(Random random, int count) {
        return IntStream.range(0, count)
                .map(index -> index > 0 && random.nextBoolean() ? random.nextInt(index) : -1)
                .toArray();
    }

    private static PathStream<Integer> createStream(double[] probabilities, int[] parents) {
        List<DependencyOutcomes<Integer>> dependencies = IntStream.range(0, probabilities.length)
                .mapToObj(index -> new DependencyOutcomes<>(index, probabilities[index]))
                .toList();
        return new PathStream<>(
                StackOutcomes.groupByStack(dependencies, index -> parents[index] < 0 ? null : parents[index]));
    }

    private static List<ScoredPath> takePaths(OutcomeStream<Integer> stream, int limit) {
        return IntStream.range(0, limit)
                .takeWhile(stream::hasRank)
                .mapToObj(rank -> getPath(stream, rank))
                .toList();
    }

    private static ScoredPath getPath(OutcomeStream<Integer> stream, int rank) {
        Set<Integer> excluded = new HashSet<>();
        stream.forEachExcluded(rank, excluded::add);
        return new ScoredPath(excluded, stream.getScore(rank));
    }

    private static final class Cursor extends CandidateHeap.Entry {
        private final PathStream<Integer> stream;
        private int rank;

        Cursor(int sequence, PathStream<Integer> stream) {
            super(sequence);
            this.stream = stream;
        }
    }
}
