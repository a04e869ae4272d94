package io.mergeq.core.command;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader concludes about a deferred failure: see {@link AttributionCommand.DecideFailure}. */
public sealed interface FailureDecision {
    /**
     * Fails the change for its failed or lost builds. The evidence names builds, and not the runs or workers behind them.
     *
     * @param decidingBuild a failed or lost build of the change itself whose assumptions held. The verdict names it
     * @param supportingBuilds further failed or lost builds that have the change in their trees
     * @param checks passed checks of the mainline, each of which follows a named build of the change and builds a failed target of it
     * @param hint advice to the author, which is appended to the verdict's message
     */
    record Confirm(
            BuildId decidingBuild,
            List<SupportingBuild> supportingBuilds,
            List<BuildId> checks,
            @Nullable String hint) implements FailureDecision {
        public Confirm {
            supportingBuilds = List.copyOf(supportingBuilds);
            checks = List.copyOf(checks);
        }
    }

    /** A build of {@code head}, which is the failing change or a later one. */
    record SupportingBuild(ChangeId head, BuildId build) {}

    /** Fails the change with the verdict that git has given. */
    record ApplyRejection() implements FailureDecision {}

    /** Ends the deferral, so that the change gets ordinary builds again. */
    record Resume() implements FailureDecision {}

    /**
     * Builds the change again behind {@code prerequisites}, which are earlier changes that are missing from its builds. An urgent
     * change loses its urgency, and any other is held.
     */
    record AwaitPrerequisites(List<ChangeId> prerequisites) implements FailureDecision {
        public AwaitPrerequisites {
            prerequisites = List.copyOf(prerequisites);
        }
    }

    /** Holds the change, whose build has timed out, until it is retried. */
    record HoldForSlowdown() implements FailureDecision {}
}
