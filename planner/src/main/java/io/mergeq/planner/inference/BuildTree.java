package io.mergeq.planner.inference;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes that one build contains. Its size is that of the list from which it is created. */
public final class BuildTree {
    static final BuildId NO_BUILD = new BuildId(0);

    final ChangeBelief head;
    final BuildId buildId;
    final boolean isProbe;
    final long fundedAtMs;

    /** The change that most probably failed the build, if one stands out. */
    @Nullable
    ChangeBelief likelyCause;

    /** The changes that the errors of the failed build point to. */
    List<ChangeId> hintedChanges = List.of();

    /** The number of groups that the failed tests of the build have started. */
    int startedGroupCount;

    private final long mainlineLength;
    private final LongArrayList listedRanks = new LongArrayList(0);

    /** The changes that entered the model after this many others are not in the tree. */
    private long knownChangeCount;

    /**
     * Creates the tree of {@code build}.
     *
     * @param listedDependencies in queue order, the dependencies that a probe includes, or that any other build omits
     */
    public BuildTree(BuildSpec build, ChangeBelief head, List<ChangeBelief> listedDependencies) {
        this(head, build.id(), build.kind() == BuildKind.PROBE, build.fundedAtMs(), build.mainlineLength());
        listedDependencies.forEach(dependency -> listedRanks.add(dependency.getRank()));
    }

    private BuildTree(ChangeBelief head, BuildId buildId, boolean isProbe, long fundedAtMs, long mainlineLength) {
        this.head = head;
        this.buildId = buildId;
        this.isProbe = isProbe;
        this.fundedAtMs = fundedAtMs;
        this.mainlineLength = mainlineLength;
        this.knownChangeCount = head.ordinal + 1;
    }

    /** Returns a tree of {@code head} alone, which stands for its builds before a hold. */
    static BuildTree ofRetainedEvidence(ChangeBelief head, long nowMs) {
        return new BuildTree(head, NO_BUILD, /* isProbe= */ true, nowMs, 0);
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
        return hasOnMainline(change) || (findRank(change) >= 0) == isProbe;
    }

    /** Returns whether {@code change} landed before the build was funded. */
    boolean hasOnMainline(ChangeBelief change) {
        return change.mainlineIndex < mainlineLength;
    }
}
