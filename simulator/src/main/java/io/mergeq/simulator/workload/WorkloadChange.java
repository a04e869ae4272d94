package io.mergeq.simulator.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.mergeq.api.simulation.FieldChecks;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.QueueName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change of a workload. Times are seconds from the start of the workload.
 *
 * @param cancelS when the author cancels the change, if it is still pending
 * @param simulation the ground truth without the header's values; executors need {@link Workload#getSimulation}
 * @param queue null for the default queue
 * @param priority {@code low}, or {@code normal} or null
 */
public record WorkloadChange(
        String id,
        double submitS,
        String author,
        List<String> targets,
        int linesChanged,
        @Nullable String parent,
        @Nullable Double cancelS,
        SimulationSpec simulation,
        @Nullable String queue,
        @Nullable String priority) {
    private static final String LOW_PRIORITY = "low";

    public WorkloadChange {
        FieldChecks.requireText("id", id);
        FieldChecks.requireSeconds("submit_s", submitS);
        FieldChecks.requireText("author", author);
        if (FieldChecks.requirePresent("targets", targets).isEmpty()) {
            throw new IllegalArgumentException("targets must not be empty");
        }
        targets.forEach(target -> FieldChecks.requireText("targets element", target));
        targets = List.copyOf(targets);
        FieldChecks.requireRange("lines_changed", linesChanged, 0, Integer.MAX_VALUE);
        if (cancelS != null) {
            FieldChecks.requireRange("cancel_s", cancelS, submitS, FieldChecks.MAX_SECONDS);
        }
        FieldChecks.requirePresent("simulation", simulation).checkTargets(targets);
        if (queue != null) {
            FieldChecks.requireText("queue", queue);
        }
        if (priority != null && !priority.equals("normal") && !priority.equals(LOW_PRIORITY)) {
            throw new IllegalArgumentException("priority must be normal or low, got " + priority);
        }
    }

    /** Creates a change of normal priority in the default queue. */
    public WorkloadChange(
            String id,
            double submitS,
            String author,
            List<String> targets,
            int linesChanged,
            @Nullable String parent,
            @Nullable Double cancelS,
            SimulationSpec simulation) {
        this(id, submitS, author, targets, linesChanged, parent, cancelS, simulation, null, null);
    }

    @JsonCreator
    static WorkloadChange fromJson(
            @JsonProperty("id") String id,
            @JsonProperty("submit_s") @Nullable Double submitS,
            @JsonProperty("author") String author,
            @JsonProperty("targets") List<String> targets,
            @JsonProperty("lines_changed") @Nullable Integer linesChanged,
            @JsonProperty("parent") @Nullable String parent,
            @JsonProperty("cancel_s") @Nullable Double cancelS,
            @JsonProperty("simulation") SimulationSpec simulation,
            @JsonProperty("queue") @Nullable String queue,
            @JsonProperty("priority") @Nullable String priority) {
        return new WorkloadChange(
                id,
                FieldChecks.requirePresent("submit_s", submitS),
                author,
                targets,
                FieldChecks.requirePresent("lines_changed", linesChanged),
                parent,
                cancelS,
                simulation,
                queue,
                priority);
    }

    public QueueName toQueueName() {
        return queue == null ? QueueName.DEFAULT : new QueueName(queue);
    }

    public Priority toPriority() {
        return LOW_PRIORITY.equals(priority) ? Priority.LOW : Priority.NORMAL;
    }

    /** Returns what the client submits, without the ground truth. */
    public ChangeSpec toChangeSpec() {
        return new ChangeSpec(
                new ChangeId(id),
                author,
                "",
                targets,
                linesChanged,
                parent == null ? null : new ChangeId(parent),
                toPriority());
    }
}
