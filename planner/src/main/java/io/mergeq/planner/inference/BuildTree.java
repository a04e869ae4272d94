package io.mergeq.planner.inference;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildSpec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes that one build contains. Its size is that of the list from which it is created. */
public final class BuildTree {
    final ChangeBelief head;
    final BuildId buildId;
    final boolean isProbe;
    final long fundedAtMs;

    /** The change that most probably failed the build, if one stands out. */
    @Nullable
    ChangeBelief culprit;

    private final long mainlineLength;
    private final LongArrayList listedRanks;

    /** The changes that entered the model after this many others are not in the tree. */
    private long knownChangeCount;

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
        this.knownChangeCount = head.ordinal + 1;
        this.listedRanks = new LongArrayList(listedDependencies.size());
        listedDependencies.forEach(dependency -> listedRanks.add(dependency.getRank()));
    }

    /** Adds a dependency that has entered the model after the head, because it was moved. */
    public void addDependency(ChangeBelief dependency, boolean isIncluded) {
        knownChangeCount = dependency.ordinal + 1;
        listedRanks.rem(dependency.getRank());
        if (isIncluded == isProbe) {
            listedRanks.add(-1 - findRank(dependency), dependency.getRank());
        }
    }

    private int findRank(ChangeBelief change) {
        return Arrays.binarySearch(listedRanks.elements(), 0, listedRanks.size(), change.getRank());
    }

    /** Returns whether the build contains {@code change}, which must share a target with its head. */
    boolean containsChange(ChangeBelief change) {
        if (change.getRank() >= head.getRank()) {
            return change == head;
        }
        if (buildId.value() > change.lastBuildId || change.ordinal >= knownChangeCount) {
            return false;
        }
        return change.mainlineIndex < mainlineLength || (findRank(change) >= 0) == isProbe;
    }
}
