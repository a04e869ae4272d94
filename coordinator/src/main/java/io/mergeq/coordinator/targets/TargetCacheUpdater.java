package io.mergeq.coordinator.targets;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls {@link TargetAnalyzer#followMainline} on every coordinator, because each may run the target command. */
public final class TargetCacheUpdater {
    private static final Logger LOGGER = LoggerFactory.getLogger(TargetCacheUpdater.class);
    private static final long INTERVAL_MS = 2_000;

    private TargetCacheUpdater() {}

    public static void start(QueueService service, TargetAnalyzer analyzer, TaskGroup tasks) {
        tasks.repeatAction(TaskGroup.Scope.ANY_NODE, INTERVAL_MS, () -> followMainline(service, analyzer));
    }

    private static void followMainline(QueueService service, TargetAnalyzer analyzer) {
        String tip = service.readCopy(
                        (queue, submissions) -> queue.getMainline().getCommit())
                .join();
        try {
            if (tip != null) {
                var unused = analyzer.followMainline(tip);
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot update the target command's cache; retrying in {} ms", INTERVAL_MS, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
