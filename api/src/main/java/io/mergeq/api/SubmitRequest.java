package io.mergeq.api;

import io.mergeq.api.simulation.SimulationSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to add to the queue. An invalid component throws an {@link ApiException} that names its JSON field.
 *
 * @param id chosen by the client; a repeated submission with the same id and content has no effect
 * @param author null for the authenticated user
 * @param parent the id of the change that this one is stacked on
 * @param priority absent for normal, or what the queue's rule on the author says
 */
public record SubmitRequest(
        String id,
        @Nullable String author,
        @Nullable String title,
        List<String> targets,
        int linesChanged,
        @Nullable String parent,
        SimulationSpec simulation,
        @Nullable ChangePriority priority) {
    public SubmitRequest(
            String id,
            @Nullable String author,
            @Nullable String title,
            List<String> targets,
            int linesChanged,
            @Nullable String parent,
            SimulationSpec simulation) {
        this(id, author, title, targets, linesChanged, parent, simulation, null);
    }

    public SubmitRequest {
        TextChecks.checkId("id", id);
        if (parent != null) {
            TextChecks.checkId("parent", parent);
        }
        if (author != null) {
            TextChecks.checkName("author", author, ApiLimits.MAX_AUTHOR_LENGTH);
        }
        if (title != null) {
            TextChecks.checkText("title", title, ApiLimits.MAX_TITLE_LENGTH);
        }
        if (targets == null || targets.isEmpty()) {
            throw ApiException.forField("targets", "must list at least one target");
        }
        for (int index = 0; index < targets.size(); index++) {
            TextChecks.checkName("targets[" + index + "]", targets.get(index), ApiLimits.MAX_TARGET_LENGTH);
        }
        targets = List.copyOf(targets);
        if (linesChanged < 0) {
            throw ApiException.forField("lines_changed", "must not be negative, got " + linesChanged);
        }
        if (simulation == null) {
            throw ApiException.forField("simulation", "is required");
        }
        if (simulation.defects().size() > ApiLimits.MAX_DEFECT_COUNT) {
            throw ApiException.forField(
                    "simulation.defects", "must have at most " + ApiLimits.MAX_DEFECT_COUNT + " elements");
        }
    }
}
