package io.mergeq.api;

import java.util.List;

/** An administrator's statement that {@code runs} are neither queued nor running on the team's CI, and will not start there. */
public record CiReleaseRequest(List<String> runs) {
    public CiReleaseRequest {
        runs = TextChecks.checkIds("runs", runs);
    }
}
