package io.mergeq.simulator.workload;

import io.mergeq.api.simulation.FieldChecks;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import org.jspecify.annotations.Nullable;

/**
 * An administrator's use of a control at {@code timeS} seconds from the start of the workload.
 *
 * @param change the subject of {@code urgent} or {@code clear_urgent}, which have no effect unless it is pending then
 */
public record WorkloadControl(
        Double timeS, String type, @Nullable String change) {
    private static final String ACTOR = "administrator";

    public WorkloadControl {
        FieldChecks.requireSeconds("time_s", FieldChecks.requirePresent("time_s", timeS));
        createCommand(FieldChecks.requirePresent("type", type), change);
    }

    public Control toCommand() {
        return createCommand(type, change);
    }

    private static Control createCommand(String type, @Nullable String change) {
        return switch (type) {
            case "urgent", "clear_urgent" ->
                new Control.SetChangeUrgent(
                        new ChangeId(FieldChecks.requirePresent("change", change)), type.equals("urgent"), ACTOR);
            case "pause", "pause_allow_urgent" -> new Control.PauseLanding("workload", ACTOR, !type.equals("pause"));
            case "resume" -> new Control.ResumeLanding(ACTOR);
            default ->
                throw new IllegalArgumentException(
                        "type must be urgent, clear_urgent, pause, pause_allow_urgent or resume, got " + type);
        };
    }
}
