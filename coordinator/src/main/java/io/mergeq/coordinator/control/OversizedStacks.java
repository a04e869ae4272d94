package io.mergeq.coordinator.control;

import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Command;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.Submission;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a coordinator start from a log in which release 0.4 or earlier stored a batch whose inherited targets exhaust the heap. No
 * coordinator could apply such an entry before its request timed out, so none of its changes was acknowledged.
 */
final class OversizedStacks {
    private static final Logger LOGGER = LoggerFactory.getLogger(OversizedStacks.class);

    /** Every replica must reject the same entries, so this limit must not change. */
    private static final long MAX_INHERITED_TARGETS = 20_000_000;

    private OversizedStacks() {}

    /** Returns {@code entry}, or if its stacks are too large, a copy in which the state machine rejects every stack child. */
    static CommandBatch rejectOversizedStacks(CommandBatch entry, int rulesVersion) {
        if (rulesVersion >= RulesVersion.V4 || !inheritsTooManyTargets(entry.commands())) {
            return entry;
        }
        LOGGER.warn(
                "Rejecting the stack children of a logged batch, because they inherit more than {} targets",
                MAX_INHERITED_TARGETS);
        return new CommandBatch(
                entry.timeMs(),
                entry.commands().stream().map(OversizedStacks::replaceParent).toList(),
                entry.suspicionBlocksRenewal());
    }

    private static boolean inheritsTooManyTargets(List<Command> commands) {
        Map<ChangeId, List<String>> targetsById = new HashMap<>();
        long inheritedCount = 0;
        for (Command command : commands) {
            if (command instanceof Command.SubmitChange submit && inheritedCount <= MAX_INHERITED_TARGETS) {
                ChangeSpec spec = submit.submission().spec();
                List<String> parentTargets = targetsById.getOrDefault(spec.parent(), List.of());
                List<String> targets = parentTargets.isEmpty()
                        ? spec.targets()
                        : spec.withAdditionalTargets(parentTargets).targets();
                inheritedCount += Math.max(0, targets.size() - spec.targets().size());
                targetsById.putIfAbsent(spec.id(), targets);
            }
        }
        return inheritedCount > MAX_INHERITED_TARGETS;
    }

    /** No change has the id {@link ChangeId#MAINLINE}, so the command keeps its index and is rejected for its parent. */
    private static Command replaceParent(Command command) {
        if (!(command instanceof Command.SubmitChange submit)
                || submit.submission().spec().parent() == null) {
            return command;
        }
        Submission submission = submit.submission();
        ChangeSpec spec = submission.spec();
        return new Command.SubmitChange(new Submission(
                new ChangeSpec(
                        spec.id(), spec.author(), spec.title(), spec.targets(), spec.linesChanged(), ChangeId.MAINLINE),
                submission.payload(),
                submission.submitter(),
                submission.contentDigest()));
    }
}
