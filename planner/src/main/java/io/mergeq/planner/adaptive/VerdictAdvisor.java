package io.mergeq.planner.adaptive;

import io.mergeq.core.Command;
import io.mergeq.core.VerdictRules;
import io.mergeq.planner.inference.ConflictEstimate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Proposes to fail each change whose failure both the outcome model and the state machine consider confirmed. */
final class VerdictAdvisor {

    private final Set<Head> headsToCheck = new LinkedHashSet<>();

    void scheduleCheck(Head head) {
        if (head.rejectable) {
            headsToCheck.add(head);
        }
    }

    void removeHead(Head head) {
        headsToCheck.remove(head);
    }

    List<Command> proposeCommands() {
        // A proposed head stays scheduled until it is resolved, because the command may be dropped.
        headsToCheck.removeIf(head -> !head.rejectable || VerdictRules.findConfirmedFailure(head.change) == null);
        List<Command> commands = new ArrayList<>();
        for (Head head : headsToCheck) {
            ConflictEstimate conflict = head.belief.estimateConflict();
            commands.add(new Command.FailChange(head.id, conflict.conflictsWith()));
        }
        return commands;
    }
}
