package io.mergeq.cli.verify;

import com.fasterxml.jackson.annotation.JsonValue;
import io.mergeq.api.ApiJson;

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
}
