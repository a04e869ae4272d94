package io.mergeq.planner.grouping;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Computes which sets of failures have a common cause, by a beam search over the ways to cover all failures. Each step covers the first
 * failure that is still uncovered, so its cost grows with the number of distinct sets, and not with that of the suspects.
 */
final class CoverSolver {
    private static final int BEAM_WIDTH = 16;
    private static final double MIN_FAILURE_SCORE = -50;

    private static final class Node {
        final long uncoveredMask;
        double forwardWeight;
        double backwardWeight;
        double rank;

        Node(long uncoveredMask) {
            this.uncoveredMask = uncoveredMask;
        }
    }

    private record Edge(Node source, Node destination, int setIndex) {}

    private final Long2IntOpenHashMap indexesByMask = new Long2IntOpenHashMap();
    private final LongArrayList masks = new LongArrayList();
    private final DoubleArrayList odds = new DoubleArrayList();
    private double[] posteriors = {};

    CoverSolver() {
        indexesByMask.defaultReturnValue(-1);
    }

    /** Adds a cause of the failures {@code mask}, and returns the index of that set. */
    int addCause(long mask, double causeOdds) {
        int index = indexesByMask.putIfAbsent(mask, masks.size());
        if (index < 0) {
            masks.add(mask);
            odds.add(causeOdds);
            return masks.size() - 1;
        }
        odds.set(index, odds.getDouble(index) + causeOdds);
        return index;
    }

    /** Returns the posterior of a cause that was added with {@code causeOdds} to the set {@code index}. */
    double getPosterior(int index, double causeOdds) {
        return posteriors[index] * causeOdds / odds.getDouble(index);
    }

    /** Each of the {@code failureCount} failures must have a cause. */
    void solveCover(int failureCount) {
        // The rank of a node adds an optimistic score for each uncovered failure.
        double[] scores = computeFailureScores(failureCount);
        List<List<Node>> levels = new ArrayList<>();
        for (int bit = 0; bit < failureCount; bit++) {
            levels.add(new ArrayList<>());
        }
        Node root = new Node((1L << failureCount) - 1);
        Node end = new Node(0);
        root.forwardWeight = 1;
        end.backwardWeight = 1;
        levels.get(0).add(root);
        Long2ObjectOpenHashMap<Node> nodes = new Long2ObjectOpenHashMap<>();
        nodes.put(0, end);
        List<Edge> edges = new ArrayList<>();
        for (int bit = 0; bit < failureCount; bit++) {
            List<Node> beam = selectBeam(levels.get(bit), scores);
            IntArrayList coveringSets = beam.isEmpty() ? new IntArrayList() : listCoveringSets(bit);
            for (Node source : beam) {
                for (int position = 0; position < coveringSets.size(); position++) {
                    int index = coveringSets.getInt(position);
                    long mask = source.uncoveredMask & ~masks.getLong(index);
                    Node destination = nodes.get(mask);
                    if (destination == null) {
                        destination = new Node(mask);
                        nodes.put(mask, destination);
                        levels.get(Long.numberOfTrailingZeros(mask)).add(destination);
                    }
                    destination.forwardWeight += source.forwardWeight * odds.getDouble(index);
                    edges.add(new Edge(source, destination, index));
                }
            }
        }
        posteriors = new double[masks.size()];
        for (int index = edges.size() - 1; index >= 0 && end.forwardWeight > 0; index--) {
            Edge edge = edges.get(index);
            double weight = odds.getDouble(edge.setIndex) * edge.destination.backwardWeight;
            edge.source.backwardWeight += weight;
            posteriors[edge.setIndex] += edge.source.forwardWeight * weight / end.forwardWeight;
        }
    }

    private double[] computeFailureScores(int failureCount) {
        double[] scores = new double[failureCount];
        Arrays.fill(scores, MIN_FAILURE_SCORE);
        for (int index = 0; index < masks.size(); index++) {
            double score = Math.log(odds.getDouble(index)) / Long.bitCount(masks.getLong(index));
            for (long mask = masks.getLong(index); mask != 0; mask &= mask - 1) {
                int bit = Long.numberOfTrailingZeros(mask);
                scores[bit] = Math.max(scores[bit], score);
            }
        }
        return scores;
    }

    private IntArrayList listCoveringSets(int bit) {
        IntArrayList indexes = new IntArrayList();
        for (int index = 0; index < masks.size(); index++) {
            if ((masks.getLong(index) >>> bit & 1) != 0) {
                indexes.add(index);
            }
        }
        return indexes;
    }

    private static List<Node> selectBeam(List<Node> level, double[] scores) {
        if (level.size() <= BEAM_WIDTH) {
            return level;
        }
        List<Node> beam = new ArrayList<>(BEAM_WIDTH + 1);
        for (Node node : level) {
            node.rank = Math.log(node.forwardWeight);
            for (long mask = node.uncoveredMask; mask != 0; mask &= mask - 1) {
                node.rank += scores[Long.numberOfTrailingZeros(mask)];
            }
            int index = beam.size();
            while (index > 0 && beam.get(index - 1).rank < node.rank) {
                index--;
            }
            beam.add(index, node);
            if (beam.size() > BEAM_WIDTH) {
                beam.remove(BEAM_WIDTH);
            }
        }
        return beam;
    }
}
