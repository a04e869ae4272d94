package io.mergeq.git.targets;

import io.mergeq.core.model.ChangeSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of target analysis.
 *
 * @param targets sorted; or {@link ChangeSpec#ALL_TARGETS} alone
 * @param reason why {@code targets} is {@link ChangeSpec#ALL_TARGETS}, if it is
 */
public record TargetImpact(List<String> targets, @Nullable String reason, GraphEdit edit) {
    public TargetImpact {
        targets = targets.stream().sorted().toList();
    }

    public static TargetImpact forAllTargets(String reason, GraphEdit edit) {
        return new TargetImpact(List.of(ChangeSpec.ALL_TARGETS), reason, edit);
    }

    /** Returns whether a change that was analyzed earlier and shares one of {@code targets} may now affect further targets. */
    public boolean extendsGraph() {
        return edit.unknown()
                || edit.newInputs().stream()
                        .anyMatch(target -> !target.dependencies().isEmpty());
    }
}
