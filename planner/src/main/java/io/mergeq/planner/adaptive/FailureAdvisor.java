package io.mergeq.planner.adaptive;

import io.mergeq.core.Command;
import io.mergeq.core.VerdictRules;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Proposes to fail each change whose failure both the outcome model and the state machine consider confirmed. */
final class FailureAdvisor {
    private final Set<Head> headsToCheck = new LinkedHashSet<>();

    void scheduleCheck(Head head) {
        if (head.isRejectable()) {
            headsToCheck.add(head);
        }
    }

    List<Command> proposeFailures() {
        // A proposed head stays scheduled until it is resolved, because the command may be dropped.
        headsToCheck.removeIf(head ->
                head.resolved || !head.isRejectable() || VerdictRules.findConfirmedFailure(head.change) == null);
        List<Command> commands = new ArrayList<>();
        for (Head head : headsToCheck) {
            commands.add(new Command.FailChange(head.change.getId(), head.belief.findConflictingChange()));
        }
        return commands;
    }
}
