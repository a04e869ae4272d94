package io.mergeq.coordinator.submission;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.landing.MainlineRecorder;
import io.mergeq.coordinator.storage.ChangeFilter;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.coordinator.storage.Page;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.FinalState;
import io.mergeq.core.queue.SubmissionLog;
import io.mergeq.git.GitException;
import io.mergeq.git.submission.SubmissionQueue;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link QueueService} to the blocking interface of branch submission. */
record ReplicatedSubmissionQueue(QueueService service, MainlineRecorder recorder) implements SubmissionQueue {
    private static final int PAGE_SIZE = 100;

    @Override
    public @Nullable FinalChange findFinalChange(ChangeId id) {
        return service.getHistory().findChange(id);
    }

    @Override
    public @Nullable ChangeId findAlias(ChangeId id) {
        return service.getHistory().findAlias(id);
    }

    @Override
    public List<FinalChange> listRecentFinalChanges(int limit) {
        return service.getHistory().getRecentOutcomes(limit).stream()
                .flatMap(outcome ->
                        Stream.ofNullable(findFinalChange(outcome.spec().id())))
                .toList();
    }

    @Override
    public Stream<FinalChange> streamLandedChanges() {
        return Stream.iterate(
                        listLandedChanges(null),
                        Objects::nonNull,
                        page -> page.nextCursor() == null ? null : listLandedChanges(page.nextCursor()))
                .flatMap(page -> page.items().stream())
                .flatMap(summary -> Stream.ofNullable(findFinalChange(summary.id())));
    }

    private Page<FinalChangeSummary> listLandedChanges(@Nullable Long cursor) {
        return service.getHistory().listChanges(new ChangeFilter(FinalState.LANDED, null), cursor, PAGE_SIZE);
    }

    @Override
    public Optional<LandingIntent> findIntent(String tipCommit) {
        try {
            return IntentSearch.findIntent(service.getHistory(), tipCommit);
        } catch (CursorExpiredException e) {
            return Optional.empty();
        }
    }

    @Override
    public SubmissionLog.Read readSubmissionLog(SubmissionLog.@Nullable Entry knownEntry) {
        return service.readSubmissions(view -> view.readSubmissionLog(knownEntry))
                .join();
    }

    @Override
    public void recordMainline() throws GitException {
        recorder.recordRemoteTip();
    }

    @Override
    public Set<ChangeId> listRewriteConflicts() {
        return recorder.listRewriteConflicts();
    }

    @Override
    public Optional<Rejection> executeCommand(Command command) {
        return service.executeCommand(command).join();
    }
}
