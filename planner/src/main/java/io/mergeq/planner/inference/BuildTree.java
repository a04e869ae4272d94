package io.mergeq.planner.inference;

import org.jspecify.annotations.Nullable;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildSpec;
import java.util.Arrays;
import java.util.List;

/** The changes that one build contains. Its size is that of the list from which it is created. */
public final class BuildTree {
    final ChangeBelief head;
    final BuildId buildId;
    final boolean isProbe;
    final long fundedAtMs;
    
    /** The change that most probably failed the build, if one stands out. */
    @Nullable ChangeBelief culprit;

    private final long mainlineLength;
    private final long[] listedIndexes;

    /**
     * Creates the tree of {@code build}.
     *
     * @param listedDependencies in queue order, the dependencies that a probe includes, or that any other build omits
     */
    public BuildTree(BuildSpec build, ChangeBelief head, List<ChangeBelief> listedDependencies) {
        this.head = head;
        this.buildId = build.id();
        this.isProbe = build.kind() == BuildKind.PROBE;
        this.fundedAtMs = build.fundedAtMs();
        this.mainlineLength = build.mainlineLength();
        this.listedIndexes = new long[listedDependencies.size()];
        Arrays.setAll(listedIndexes, index -> listedDependencies.get(index).getIndex());
    }

    /** Returns whether the build contains {@code change}, which must share a target with its head. */
    boolean containsChange(ChangeBelief change) {
        if (change.getIndex() >= head.getIndex()) {
            return change == head;
        }
        if (buildId.value() > change.lastBuildId) {
            return false;
        }
        return change.mainlineIndex < mainlineLength
                || (Arrays.binarySearch(listedIndexes, change.getIndex()) >= 0) == isProbe;
    }
}
