package io.mergeq.verification.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a build, as its worker recorded it.
 *
 * @param tree the changes on top of the mainline, with the members last
 * @param endMs the earliest of the recorded stop, the session's last lease deadline and the worker's next start
 * @param result null if the worker recorded no stop
 * @param isEndKnown false if records that could hold the stop are missing
 * @param recordedUntilMs the time of the worker's last record. A busy cluster may have stopped the build since
 */
public record BuildRun(
        String build,
        String session,
        String kind,
        List<String> tree,
        long startMs,
        long endMs,
        @Nullable String result,
        boolean isEndKnown,
        long recordedUntilMs) {}
