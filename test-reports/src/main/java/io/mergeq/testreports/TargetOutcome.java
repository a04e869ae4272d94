package io.mergeq.testreports;

/** What a command reported about a target, in ascending order of precedence among the results of one target. */
public enum TargetOutcome {
    UNREPORTED,
    PASSED,
    FAILED;

    TargetOutcome mergeOutcome(TargetOutcome other) {
        return other.compareTo(this) > 0 ? other : this;
    }
}
