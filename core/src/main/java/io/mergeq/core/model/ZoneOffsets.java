package io.mergeq.core.model;

import java.util.List;

/**
 * The UTC offsets of a time zone. A command carries them, so that its replay does not depend on the time zone data of a JDK. A local
 * time is the number of milliseconds since 1970-01-01T00:00 on the zone's clocks.
 *
 * @param dataVersion the release of the time zone database that they come from, such as {@code 2026a}
 * @param transitions in the order of time. The offset of the last one holds indefinitely
 */
public record ZoneOffsets(String id, String dataVersion, int initialOffsetMs, List<Transition> transitions) {
    /** The change to {@code offsetMs} at {@code timeMs}. */
    public record Transition(long timeMs, int offsetMs) {}

    public ZoneOffsets {
        transitions = List.copyOf(transitions);
    }

    /** Returns the first occurrence of a repeated {@code localMs}, and for a skipped one the transition that skips it. */
    long resolveStartMs(long localMs) {
        long timeMs = localMs - initialOffsetMs;
        for (Transition transition : transitions) {
            if (timeMs < transition.timeMs()) {
                break;
            }
            timeMs = Math.max(transition.timeMs(), localMs - transition.offsetMs());
        }
        return timeMs;
    }

    /** Returns the last occurrence of a repeated {@code localMs}. A skipped one has the offset before its transition, as in RFC 5545. */
    long resolveEndMs(long localMs) {
        long timeMs = localMs - initialOffsetMs;
        for (Transition transition : transitions) {
            if (localMs - transition.offsetMs() < transition.timeMs()) {
                break;
            }
            timeMs = localMs - transition.offsetMs();
        }
        return timeMs;
    }
}
