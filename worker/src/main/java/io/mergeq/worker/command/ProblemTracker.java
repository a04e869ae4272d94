package io.mergeq.worker.command;

import io.mergeq.protocol.session.WorkerProblem;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Holds the latest problem of each kind. Other builds may succeed meanwhile, so only the same subject's success clears it. Thread-safe. */
final class ProblemTracker {
    private record Entry(String subject, WorkerProblem problem, Deadline expiration) {}

    private final Map<WorkerProblem.Kind, Entry> entries = new EnumMap<>(WorkerProblem.Kind.class);

    /** {@code retention} ends the problem if its subject is not tried again on this worker. */
    synchronized void recordProblem(WorkerProblem.Kind kind, String subject, String message, Duration retention) {
        entries.put(
                kind,
                new Entry(
                        subject,
                        new WorkerProblem(kind, BuildRunner.truncateMessage(message)),
                        Deadline.after(retention)));
    }

    synchronized void clearProblem(WorkerProblem.Kind kind, String subject) {
        entries.computeIfPresent(kind, (unused, entry) -> entry.subject.equals(subject) ? null : entry);
    }

    synchronized List<WorkerProblem> listProblems() {
        entries.values().removeIf(entry -> entry.expiration.hasPassed());
        return entries.values().stream().map(Entry::problem).toList();
    }
}
