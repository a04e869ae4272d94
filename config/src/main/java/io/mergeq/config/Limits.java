package io.mergeq.config;

/** The sizes past which a coordinator refuses a request. */
public record Limits(int maxRequestBytes, int maxTargetsPerChange, int maxPendingChanges) {
    public static final Limits DEFAULT = new Limits(4 << 20, 20_000, 50_000);

    /** The size of a log entry. A larger body would be parsed only to be refused. */
    private static final int MAX_REQUEST_BYTES = 32 << 20;

    public Limits {
        maxRequestBytes = Math.min(maxRequestBytes, MAX_REQUEST_BYTES);
    }

    static Limits read(YamlSection section) {
        return new Limits(
                section.findValue("max_request_bytes", Values::parsePositiveInt).orElse(DEFAULT.maxRequestBytes),
                section.findValue("max_targets_per_change", Values::parsePositiveInt)
                        .orElse(DEFAULT.maxTargetsPerChange),
                section.findValue("max_pending_changes", Values::parsePositiveInt)
                        .orElse(DEFAULT.maxPendingChanges));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("max_request_bytes", maxRequestBytes)
                .putField("max_targets_per_change", maxTargetsPerChange)
                .putField("max_pending_changes", maxPendingChanges);
    }
}
