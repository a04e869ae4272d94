package io.mergeq.planner.inference;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Collects the states of one step of an {@link ExplanationLattice}. */
final class LatticeLayer {
    /** Keyed by a 64-bit hash of both masks. */
    private final Long2ObjectOpenHashMap<LatticeState> statesByKey = new Long2ObjectOpenHashMap<>();

    private List<LatticeState> states = new ArrayList<>();
    private double maxWeight;

    double getMaxWeight() {
        return maxWeight;
    }

    /** Adds {@code weight} to the state with these masks, and returns that state. */
    LatticeState addWeight(long explainedMask, long certainMask, double weight) {
        long key = explainedMask + HashCommon.murmurHash3(explainedMask & ~certainMask);
        LatticeState state = statesByKey.get(key);
        if (state == null) {
            state = new LatticeState(explainedMask, certainMask);
            statesByKey.put(key, state);
            states.add(state);
        }
        state.forwardWeight += weight;
        maxWeight = state.forwardWeight > maxWeight ? state.forwardWeight : maxWeight;
        return state;
    }

    /** Empties the layer, and returns its states that are not negligible, in descending weight. */
    List<LatticeState> takeStates(double minWeightShare) {
        List<LatticeState> result = states;
        double minWeight = minWeightShare * maxWeight;
        result.removeIf(state -> state.forwardWeight < minWeight);
        result.sort((left, right) -> Double.compare(right.forwardWeight, left.forwardWeight));
        states = new ArrayList<>(result.size() + 4);
        statesByKey.clear();
        maxWeight = 0;
        return result;
    }
}
