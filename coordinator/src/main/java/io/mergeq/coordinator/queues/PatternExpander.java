package io.mergeq.coordinator.queues;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.tasks.Requests;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.git.landing.RefListing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one queue for each branch of a repository that matches the pattern of another queue. */
final class PatternExpander {
    private static final Logger LOGGER = LoggerFactory.getLogger(PatternExpander.class);
    private static final String ACTOR = "mergeq";

    /** Anybody who can create a branch adds a queue. */
    static final int MAX_QUEUES_PER_PATTERN = 2_000;

    private final QueueService cluster;

    PatternExpander(QueueService cluster) {
        this.cluster = cluster;
    }

    /** Adds a queue for each matching branch that none of {@code queues}, which are those of one repository, lands on. Any thread may call it. */
    void addQueues(List<QueueSummary> queues, RefListing listing) {
        Set<String> usedBranches =
                queues.stream().map(queue -> queue.settings().branch()).collect(Collectors.toCollection(HashSet::new));
        boolean areDefaultRefsUsed =
                queues.stream().anyMatch(queue -> queue.settings().usesDefaultRefs());
        List<Command> commands = new ArrayList<>();
        for (QueueSummary pattern :
                Iterables.filter(queues, queue -> queue.settings().isPattern())) {
            long childCount = queues.stream()
                    .filter(queue -> pattern.name().equals(queue.settings().parent()))
                    .count();
            for (String branch : listing.listBranches()) {
                String match = pattern.settings().matchBranch(branch);
                boolean isDefault = listing.isDefaultBranch(branch);
                if (match == null || !isEligibleBranch(branch, usedBranches, listing) || !usedBranches.add(branch)) {
                    continue;
                }
                if (++childCount > MAX_QUEUES_PER_PATTERN) {
                    LOGGER.warn(
                            "Over {} branches match the pattern of queue {}, so {} and later ones get no queue",
                            MAX_QUEUES_PER_PATTERN,
                            pattern.name(),
                            branch);
                    break;
                }
                QueueSettings settings = pattern.settings()
                        .withMainline(pattern.settings().repository(), branch)
                        .withOrigin(isDefault && !areDefaultRefsUsed, pattern.name());
                commands.add(new Control.SetQueue(
                        new QueueName(pattern.name() + "/" + match), settings, ACTOR, /* onlyIfAbsent= */ true));
            }
        }
        executeCommands(commands);
    }

    /** Returns whether a pattern gives {@code branch} a queue, in a repository whose queues have {@code usedBranches}. */
    static boolean isEligibleBranch(String branch, Set<String> usedBranches, RefListing listing) {
        return QueueDefinitions.isSupportedBranch(branch)
                && !(listing.isDefaultBranch(branch) && usedBranches.contains(""));
    }

    /** Removes those of {@code deletedQueues}, whose branches are deleted, that belong to a pattern and have no work. */
    void removeQueues(List<QueueSummary> deletedQueues) {
        executeCommands(deletedQueues.stream()
                .filter(queue -> queue.settings().parent() != null && !queue.hasWork())
                .<Command>map(queue -> new Control.RemoveQueue(queue.name(), ACTOR, /* onlyIfInherited= */ true))
                .toList());
    }

    /** The next listing repeats a rejected command. */
    private void executeCommands(List<Command> commands) {
        Lists.partition(commands, 100).forEach(batch -> Requests.awaitResult(cluster.executeCommands(batch)));
    }
}
