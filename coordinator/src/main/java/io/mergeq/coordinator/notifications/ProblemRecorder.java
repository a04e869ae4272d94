package io.mergeq.coordinator.notifications;

import com.google.common.base.Ticker;
import io.mergeq.api.ApiJson;
import io.mergeq.api.HealthProblem;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ProblemReport;
import io.mergeq.core.model.RecordedProblem;
import io.mergeq.core.state.NotificationState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes the replicated problems follow those that the coordinators detect. Not thread-safe. */
final class ProblemRecorder {
    /** A new leader needs time to detect a problem again, and a flapping problem must not flood the receivers. */
    static final Duration END_DELAY = Duration.ofMinutes(5);

    private static final int MAX_REPORTS_PER_COMMAND = 100;

    private final Ticker ticker;
    private Map<Long, Long> absentSinceNanosByNumber = Map.of();

    private record Key(String kind, @Nullable String queue) {
        static Key of(ProblemReport report) {
            return new Key(report.kind(), report.queue());
        }
    }

    ProblemRecorder(Ticker ticker) {
        this.ticker = ticker;
    }

    /** Returns the next command, unless {@code state} agrees with {@code detected}. */
    Optional<Command> findUpdate(NotificationState state, List<HealthProblem> detected) {
        Map<Key, ProblemReport> unrecorded = new LinkedHashMap<>();
        for (HealthProblem problem : detected) {
            ProblemReport report = new ProblemReport(
                    ApiJson.formatEnum(problem.kind()), problem.queue(), problem.message(), problem.sinceMs());
            unrecorded.put(Key.of(report), report);
        }
        long nowNanos = ticker.read();
        Map<Long, Long> absentSinceNanos = new HashMap<>();
        List<Long> endedNumbers = new ArrayList<>();
        for (RecordedProblem problem : state.problems()) {
            if (!problem.ended() && unrecorded.remove(Key.of(problem.report())) == null) {
                long sinceNanos = absentSinceNanosByNumber.getOrDefault(problem.number(), nowNanos);
                absentSinceNanos.put(problem.number(), sinceNanos);
                if (nowNanos - sinceNanos >= END_DELAY.toNanos()) {
                    endedNumbers.add(problem.number());
                }
            }
        }
        absentSinceNanosByNumber = absentSinceNanos;
        List<ProblemReport> begun =
                unrecorded.values().stream().limit(MAX_REPORTS_PER_COMMAND).toList();
        return begun.isEmpty() && endedNumbers.isEmpty()
                ? Optional.empty()
                : Optional.of(new Command.RecordProblems(begun, endedNumbers));
    }

    /** Restarts every {@link #END_DELAY}, because this coordinator no longer watches the problems. */
    void resetTimers() {
        absentSinceNanosByNumber = Map.of();
    }
}
