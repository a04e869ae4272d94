package io.mergeq.simulator.generator;

import java.util.Collections;
import java.util.List;

/**
 * The visible properties of a generated change, from which its ground truth is drawn.
 *
 * @param targets sorted and distinct
 * @param sizeDeviation the logarithm of the change's size, in standard deviations from the mean
 */
record ChangeDraft(double submitS, int authorIndex, List<String> targets, double sizeDeviation) {
    boolean affectsTarget(String target) {
        return Collections.binarySearch(targets, target) >= 0;
    }
}
