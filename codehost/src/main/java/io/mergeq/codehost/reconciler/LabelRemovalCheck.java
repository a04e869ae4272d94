package io.mergeq.codehost.reconciler;

import com.google.common.cache.CacheBuilder;
import io.mergeq.codehost.PullRequest;
import io.mergeq.core.model.ChangeId;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cancelled changes whose pull requests may still have the label. After a restore from an earlier backup, such a pull request
 * would confirm its change. It only reads the host, so any coordinator may use it. Thread-safe.
 */
public final class LabelRemovalCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(LabelRemovalCheck.class);
    private static final int MAX_CACHED_CHANGE_COUNT = 10_000;

    private final RepositoryQueues.Destination destination;
    private final Executor executor;
    private final Semaphore readPermit = new Semaphore(1);
    private final Set<ChangeId> unlabelledIds = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_CHANGE_COUNT)
            .<ChangeId, Boolean>build()
            .asMap());

    public LabelRemovalCheck(RepositoryQueues.Destination destination, Executor executor) {
        this.destination = destination;
        this.executor = executor;
    }

    /** Returns those of the {@code cancelled} entries that no read has shown without their label, and starts another read. It never waits for the host. */
    public List<ChangeId> findLabelledChanges(List<QueueEntry> cancelled) {
        List<QueueEntry> entries = cancelled.stream()
                .filter(entry -> !unlabelledIds.contains(entry.id()))
                .toList();
        if (!entries.isEmpty() && readPermit.tryAcquire()) {
            executor.execute(() -> readLabels(entries.stream()
                    .limit(destination.host().getReadLimits().batchSize())
                    .toList()));
        }
        return entries.stream().map(QueueEntry::id).toList();
    }

    private void readLabels(List<QueueEntry> entries) {
        try {
            PullRequestReader.Result result = destination
                    .reader()
                    .readSkippingUnreadable(entries.stream()
                            .map(entry -> entry.origin().number())
                            .distinct()
                            .toList());
            for (QueueEntry entry : entries) {
                PullRequest pullRequest =
                        result.pullRequests().get(entry.origin().number());
                if (!result.failedNumbers().contains(entry.origin().number())
                        && (pullRequest == null
                                || !pullRequest.open()
                                || !AdmissionRules.isRequestedBy(entry, pullRequest))) {
                    unlabelledIds.add(entry.id());
                }
            }
        } catch (RuntimeException e) {
            LOGGER.debug("Cannot read the labels of cancelled pull requests", e);
        } finally {
            readPermit.release();
        }
    }
}
