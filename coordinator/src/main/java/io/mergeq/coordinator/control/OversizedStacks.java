package io.mergeq.coordinator.control;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles a batch whose inherited targets can exhaust the heap, which release 0.4 or earlier may have stored. The log does not show
 * whether a coordinator with a larger heap applied and acknowledged it, so only the operator can have it rejected.
 *
 * @param rejectsChildren the operator's decision, which must be the same on every coordinator
 */
record OversizedStacks(boolean rejectsChildren, long maxHeapBytes) {
    private static final Logger LOGGER = LoggerFactory.getLogger(OversizedStacks.class);
    private static final String PROPERTY = "mergeq.rejectOversizedStacks";

    /** Every replica must reject the same entries, so this limit must not change. */
    private static final long MAX_INHERITED_TARGETS = 20_000_000;

    /** A lower bound for the three copies of the queue. */
    private static final int INHERITED_TARGET_BYTES = 32;

    static OversizedStacks fromRuntime() {
        return new OversizedStacks(
                Boolean.getBoolean(PROPERTY), Runtime.getRuntime().maxMemory());
    }

    /** Returns {@code entry}, or a copy in which the state machine rejects every stack child. Throws if it cannot fit. */
    CommandBatch checkEntry(CommandBatch entry, int rulesVersion) {
        if (rulesVersion >= RulesVersion.V4 || !inheritsMoreThan(entry.commands(), MAX_INHERITED_TARGETS)) {
            return entry;
        }
        String problem = "the changes of a logged batch inherit more than " + MAX_INHERITED_TARGETS + " targets";
        if (!rejectsChildren) {
            String advice = problem + ". If they do not fit into the heap, add to MERGEQ_JAVA_OPTS on every coordinator"
                    + " either a larger -Xmx, or -D" + PROPERTY
                    + "=true, which discards the stack children of that batch";
            if (inheritsMoreThan(entry.commands(), maxHeapBytes / INHERITED_TARGET_BYTES)) {
                throw new IllegalStateException(advice);
            }
            LOGGER.warn("{}", advice);
            return entry;
        }
        LOGGER.warn("Rejecting stack children, because {}", problem);
        return new CommandBatch(
                entry.timeMs(),
                entry.commands().stream().map(OversizedStacks::replaceParent).toList(),
                entry.suspicionBlocksRenewal());
    }

    private static boolean inheritsMoreThan(List<Command> commands, long maxCount) {
        Map<ChangeId, List<String>> targetsById = new HashMap<>();
        long inheritedCount = 0;
        for (Command command : commands) {
            if (command instanceof Command.SubmitChange submit && inheritedCount <= maxCount) {
                ChangeSpec spec = submit.submission().spec();
                List<String> parentTargets = targetsById.getOrDefault(spec.parent(), List.of());
                List<String> targets = parentTargets.isEmpty()
                        ? spec.targets()
                        : spec.withAdditionalTargets(parentTargets).targets();
                inheritedCount += Math.max(0, targets.size() - spec.targets().size());
                targetsById.putIfAbsent(spec.id(), targets);
            }
        }
        return inheritedCount > maxCount;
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
                        spec.id(),
                        spec.author(),
                        spec.title(),
                        spec.targets(),
                        spec.linesChanged(),
                        ChangeId.MAINLINE,
                        spec.priority()),
                submission.payload(),
                submission.submitter(),
                submission.contentDigest()));
    }
}
