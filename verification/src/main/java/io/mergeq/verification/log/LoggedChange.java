package io.mergeq.verification.log;

import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change as the log has described it so far. */
final class LoggedChange {
    final String id;
    final Set<String> targets;
    final @Nullable LoggedChange parent;

    /** The builds of this head that hold a slot and have no cancel request. */
    final Set<LoggedBuild> runningBuilds = new LinkedHashSet<>();

    /** The finished builds of this head, while it is pending. */
    final List<LoggedBuild> finishedBuilds = new ArrayList<>();

    /** The passed groups of which this change is a member, while it is pending and they are not invalidated. */
    final List<LoggedBuild> passedGroups = new ArrayList<>();

    /** Increases along the queue. */
    long rank;

    int fundedBuildCount;

    /** The reason of the latest hold. */
    @Nullable
    String holdReason;

    /** When the change was released, if it was held as {@code rewrite_conflict}. */
    @Nullable
    Double rewriteConflictEndedAtS;

    /** Whether the change has been held as {@code contained}. It then fails when a container lands, wherever it is. */
    boolean wasContained;

    int invalidatedBuildCount;
    int requiredPassCount = 1;

    @Nullable
    FinalState finalState;

    LoggedChange(String id, Collection<String> targets, @Nullable LoggedChange parent) {
        this.id = id;
        this.targets = new LinkedHashSet<>(targets);
        this.parent = parent;
    }

    boolean isPending() {
        return finalState == null;
    }

    boolean isLanded() {
        return finalState == FinalState.LANDED;
    }

    boolean isFinalWithoutLanding() {
        return !isPending() && !isLanded();
    }

    boolean affectsTarget(String target) {
        return targets.contains(target)
                || targets.contains(ChangeSpec.ALL_TARGETS)
                || target.equals(ChangeSpec.ALL_TARGETS);
    }

    boolean conflictsWith(LoggedChange other) {
        return other.targets.stream().anyMatch(this::affectsTarget);
    }

    @Override
    public String toString() {
        return id;
    }
}
