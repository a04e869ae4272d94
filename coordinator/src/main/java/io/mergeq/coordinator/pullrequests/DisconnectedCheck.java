package io.mergeq.coordinator.pullrequests;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.landing.LandingCheck;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.Submission;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.submission.MainlineMerge;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Cancels the changes that a former code host left in the queue, because nothing can check their reviews any more. */
public record DisconnectedCheck(QueueService service) implements LandingCheck {
    static final String ACTOR = "mergeq disconnect";

    static boolean isFromCodeHost(Submission change) {
        return AcceptedBranch.fromSubmission(change).analysis().pullRequest() != null
                || MainlineMerge.fromSubmission(change).isPresent();
    }

    @Override
    public Set<ChangeId> findBlockedChanges(List<Submission> changes) {
        Set<ChangeId> ids = changes.stream()
                .filter(DisconnectedCheck::isFromCodeHost)
                .map(change -> change.spec().id())
                .collect(Collectors.toSet());
        ids.forEach(id -> service.executeCommand(new Command.CancelChange(id, ACTOR, /* administrator= */ true))
                .join());
        return ids;
    }
}
