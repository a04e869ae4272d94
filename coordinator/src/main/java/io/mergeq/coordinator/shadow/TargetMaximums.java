package io.mergeq.coordinator.shadow;

import io.mergeq.core.model.ChangeSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The largest value that was recorded for each target. {@link ChangeSpec#ALL_TARGETS} stands for every target. */
final class TargetMaximums {
    private final Map<String, Long> maximumsByTarget = new HashMap<>();
    private long overallMaximum = Long.MIN_VALUE;

    void recordValue(ChangeSpec change, long value) {
        change.targets().forEach(target -> maximumsByTarget.merge(target, value, Math::max));
        overallMaximum = Math.max(overallMaximum, value);
    }

    /** Returns the largest value of the changes that share a target with {@code change}, or {@link Long#MIN_VALUE}. */
    long getMaximum(ChangeSpec change) {
        return change.affectsAllTargets()
                ? overallMaximum
                : Stream.concat(change.targets().stream(), Stream.of(ChangeSpec.ALL_TARGETS))
                        .mapToLong(target -> maximumsByTarget.getOrDefault(target, Long.MIN_VALUE))
                        .max()
                        .orElseThrow();
    }
}
