package io.mergeq.planner.adaptive;

import io.mergeq.core.Build;
import io.mergeq.core.Command;
import io.mergeq.core.VerdictRules;
import io.mergeq.planner.K;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when to fail a change. Failing it refutes the running builds that include it, and with them the evidence that
 * they would give about their own heads. So the verdict waits for those builds unless it holds up a dependent.
 */
final class FailureAdvisor {
    private final Set<Head> headsToCheck = new LinkedHashSet<>();

    /** Schedules a check of {@code head} and of the dependencies whose failure it could be waiting for. */
    void scheduleCheck(Head head) {
        if (head.isRejectable()) {
            headsToCheck.add(head);
        }
        for (Head dependency : head.dependencies) {
            if (dependency.getLandProbability() < 0.5 && dependency.isRejectable()) {
                headsToCheck.add(dependency);
            }
        }
    }

    List<Command> proposeFailures() {
        // A proposed head stays scheduled until it is resolved, because the command may be dropped.
        headsToCheck.removeIf(head -> !isFailureDue(head));
        List<Command> commands = new ArrayList<>();
        for (Head head : headsToCheck) {
            commands.add(new Command.FailChange(head.change.getId(), head.belief.findConflictingChange()));
        }
        return commands;
    }

    private static boolean isFailureDue(Head head) {
        return !head.resolved
                && head.isRejectable()
                && VerdictRules.findConfirmedFailure(head.change) != null
                && (K.defer == 0
                        || !isInRunningBuild(head)
                        || head.dependents.stream().anyMatch(dependent -> isWaitingFor(dependent, head)));
    }

    private static boolean isInRunningBuild(Head head) {
        for (Head dependent : head.dependents) {
            for (Build build : dependent.change.getRunningBuilds()) {
                if (build.includesDependency(head.change)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isWaitingFor(Head dependent, Head head) {
        if (dependent.isRejectable() || dependent.parent == head) {
            return true;
        }
        for (Build build : dependent.change.getConclusiveBuilds()) {
            if (build.isEligibleForLanding() && !build.includesDependency(head.change)) {
                return true;
            }
        }
        return false;
    }
}
