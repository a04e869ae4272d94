package io.mergeq.coordinator.queues;

import io.mergeq.core.model.QueueName;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.RefListing;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Recognizes the deleted branches of one repository's queues in successive listings. Calls must not overlap. */
final class DeletedBranches {
    /** The queues whose branch the previous listing lacked. One listing may come from a replica that lags. */
    private Set<QueueName> absentQueues = Set.of();

    /**
     * Returns the queues whose branch two consecutive listings lack. The deletion of a branch leaves its fence, so a queue whose landings
     * have gone together with the fence is omitted: the remote has moved back.
     */
    List<QueueSummary> observeListing(List<QueueSummary> queues, RefListing listing, String defaultFenceRef) {
        Set<String> branches = Set.copyOf(listing.listBranches());
        List<QueueSummary> absent = queues.stream()
                .filter(queue -> !queue.settings().isPattern()
                        && !queue.settings().branch().isEmpty()
                        && !branches.contains(queue.settings().branch()))
                .filter(queue -> !queue.hasLanded()
                        || listing.commitsByRef()
                                .containsKey(
                                        QueueRefs.fromSettings(queue.settings()).getFenceRef(defaultFenceRef)))
                .toList();
        Set<QueueName> previousQueues = absentQueues;
        absentQueues = absent.stream().map(QueueSummary::name).collect(Collectors.toSet());
        return absent.stream()
                .filter(queue -> previousQueues.contains(queue.name()))
                .toList();
    }
}
