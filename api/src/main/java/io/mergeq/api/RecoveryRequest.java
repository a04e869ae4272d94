package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Declares the coordinators {@code lost} permanently lost. Unless {@code confirm} is true, nothing changes. */
public record RecoveryRequest(List<String> lost, @Nullable Boolean confirm) {
    public RecoveryRequest {
        if (lost == null || lost.isEmpty()) {
            throw ApiException.forField("lost", "must name at least one coordinator");
        }
        lost.forEach(name -> TextChecks.checkId("lost", name));
        lost = List.copyOf(lost);
    }
}
