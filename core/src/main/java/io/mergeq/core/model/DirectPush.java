package io.mergeq.core.model;

import java.util.List;

/**
 * One or more consecutive direct pushes that no passed check includes.
 *
 * @param targets sorted and distinct
 * @param firstBuild the first build whose mainline has all of these pushes
 * @param nextSequence the sequence of the first change that was accepted after the first of them
 */
public record DirectPush(List<String> targets, BuildId firstBuild, long nextSequence) {
    public DirectPush {
        targets = List.copyOf(targets);
    }
}
