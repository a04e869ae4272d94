package io.mergeq.verification.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import io.mergeq.api.ApiJson;
import java.util.List;

/**
 * What one kind of record shows about one promise.
 *
 * @param source the kind of record
 * @param detail what was checked, the first violation, or why the check was not possible
 */
public record CheckResult(String promise, String source, Status status, String detail) {
    /** {@code UNCHECKED} means that records are missing, and that those present show no violation. */
    public enum Status {
        HOLDS,
        VIOLATED,
        UNCHECKED;

        @JsonValue
        @Override
        public String toString() {
            return ApiJson.formatEnum(this);
        }
    }

    public static CheckResult of(String promise, String source, boolean holds, String detail) {
        return new CheckResult(promise, source, holds ? Status.HOLDS : Status.VIOLATED, detail);
    }

    /** Returns a result that states {@code claim}, or else the first of {@code violations}. */
    public static CheckResult ofViolations(String promise, String source, String claim, List<String> violations) {
        return violations.isEmpty()
                ? of(promise, source, true, claim)
                : of(promise, source, false, violations.get(0) + " (1 of " + violations.size() + " violations)");
    }
}
