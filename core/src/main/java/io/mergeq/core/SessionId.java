package io.mergeq.core;

/** The identifier of one worker session. A restarted worker opens a new session. */
public record SessionId(String value) {
    @Override
    public String toString() {
        return value;
    }
}
