package io.mergeq.faults.git;

import com.google.common.collect.Sets;
import io.mergeq.api.ApiException;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.events.LogEntry;
import io.mergeq.cli.replay.HistoryRecorder;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadChange;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.ClientHistoryEntry;
import io.mergeq.verification.cluster.ClientHistoryEntry.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Submits the changes of a workload as branches, at times that do not depend on the responses, and checks the mainline. */
public final class WorkloadBranches {
    private static final Duration POLL_WAIT = Duration.ofSeconds(20);

    private final Workload workload;
    private final WorkloadRepository repository;
    private final ConcurrentLinkedQueue<String> requestErrors = new ConcurrentLinkedQueue<>();

    public WorkloadBranches(Workload workload, WorkloadRepository repository) {
        this.workload = workload;
        this.repository = repository;
    }

    /** Returns once every accepted change is final. {@code submissionListener} gets each id before its submission. */
    public void runWorkload(QueueClient client, int speedup, Path historyFile, Consumer<String> submissionListener)
            throws IOException {
        ClientHistoryEntry.Header header = new ClientHistoryEntry.Header(
                ClientHistoryEntry.FORMAT,
                workload.header().name(),
                "",
                speedup,
                workload.header().budget(),
                client.getQueueSummary().eventCursor());
        ExecutorService threads = Executors.newCachedThreadPool();
        try (HistoryRecorder history = new HistoryRecorder(historyFile, header, Clock.systemUTC())) {
            long startNanos = System.nanoTime();
            Map<String, CompletableFuture<Boolean>> submissions = new HashMap<>();
            List<CompletableFuture<?>> cancellations = new ArrayList<>();
            for (WorkloadChange change : workload.changes()) {
                CompletableFuture<Boolean> submission = submissions
                        .getOrDefault(change.parent(), CompletableFuture.completedFuture(false))
                        .thenApplyAsync(
                                isParentAccepted -> {
                                    submissionListener.accept(change.id());
                                    return submitChange(client, history, change, isParentAccepted);
                                },
                                delayUntil(startNanos, change.submitS() / speedup, threads));
                submissions.put(change.id(), submission);
                if (change.cancelS() != null) {
                    cancellations.add(submission.thenApplyAsync(
                            isAccepted -> isAccepted
                                    && sendRequest(
                                            history, Operation.CANCEL, change, () -> client.cancelChange(change.id())),
                            delayUntil(startNanos, change.cancelS() / speedup, threads)));
                }
            }
            cancellations.forEach(CompletableFuture::join);
            submissions.values().forEach(CompletableFuture::join);
            submissions.forEach((id, submission) -> {
                boolean isPending = submission.join();
                while (isPending) {
                    isPending = !client.getChange(id, POLL_WAIT).state().isFinal();
                }
            });
        } finally {
            threads.shutdownNow();
        }
    }

    /** Compares the mainline with the workload, and with the {@code landings} of the event log. */
    public List<CheckResult> checkResults(List<LogEntry> landings) throws IOException {
        List<String> loggedIds =
                landings.stream().map(entry -> entry.event().findChangeId()).toList();
        Set<String> landedIds = Set.copyOf(loggedIds);
        List<WorkloadChange> landedChanges = workload.changes().stream()
                .filter(change -> landedIds.contains(change.id()))
                .toList();
        Set<String> expectedPaths = landedChanges.stream()
                .flatMap(change -> repository.createAddedFiles(change).keySet().stream())
                .collect(Collectors.toSet());
        return List.of(
                CheckResult.ofViolations(
                        "requests",
                        "clients",
                        "the cluster accepted each of " + workload.changes().size() + " branches",
                        List.copyOf(requestErrors)),
                CheckResult.ofViolations(
                        "commits",
                        "git",
                        "the mainline has one commit for each of " + loggedIds.size() + " landings, in the log's order",
                        repository.listLandedIds().equals(loggedIds) ? List.of() : List.of("the lists differ")),
                CheckResult.ofViolations(
                        "files",
                        "git",
                        "the mainline has the files of each landed change, and of no other",
                        List.copyOf(Sets.symmetricDifference(expectedPaths, Set.copyOf(repository.listAddedPaths())))),
                CheckResult.ofViolations(
                        "defects",
                        "git",
                        "the mainline has no active defect",
                        landedChanges.stream()
                                .filter(change -> change.simulation().defects().stream()
                                        .anyMatch(defect -> defect.isActiveIn(landedIds::contains)))
                                .map(WorkloadChange::id)
                                .toList()));
    }

    private boolean submitChange(
            QueueClient client, HistoryRecorder history, WorkloadChange change, boolean isParentAccepted) {
        // A branch on a final parent would bring that parent's edits with it.
        String parent = change.parent();
        boolean isStacked = parent != null
                && isParentAccepted
                && !client.getChange(parent).state().isFinal();
        try {
            repository.createBranch(change, isStacked ? parent : null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return sendRequest(
                history,
                Operation.SUBMIT,
                change,
                () -> client.submitBranch(new BranchSubmitRequest(change.id(), change.id())));
    }

    /** Returns whether {@code request} succeeded. */
    private boolean sendRequest(
            HistoryRecorder history, Operation operation, WorkloadChange change, Supplier<?> request) {
        try {
            history.recordRequest(operation, change.id(), request);
            return true;
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.CHANGE_FINAL) {
                requestErrors.add(change.id() + ": " + e.getMessage());
            }
            return false;
        }
    }

    /** Returns an executor that starts no task before {@code dueS} after {@code startNanos}. */
    private static Executor delayUntil(long startNanos, double dueS, Executor threads) {
        return task -> CompletableFuture.delayedExecutor(
                        startNanos + Math.round(dueS * 1e9) - System.nanoTime(), TimeUnit.NANOSECONDS, threads)
                .execute(task);
    }
}
