package io.mergeq.coordinator.http;

import com.google.common.collect.ImmutableSortedSet;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.RequiredCiChecks;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.landing.RecordedChecks;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.CiChecks;
import io.mergeq.core.state.QueueView;
import java.util.List;

/** Replicates the checks of a repository's CI before any leader's configuration has them. */
record CiCheckRoutes(QueueService service, QueueAccess access) {
    void registerRoutes(ApiRouter router) {
        router.addPost("/v1/ci-checks", this::recordChecks, "queue");
    }

    /** Revisions only rise, so a delayed or repeated request undoes no later one. */
    private RequiredCiChecks recordChecks(ApiCall call) {
        QueueService queue = access.openQueue(call, Level.ADMINISTER).service();
        RequiredCiChecks request = call.readBody(RequiredCiChecks.class);
        CiChecks checks = new CiChecks(
                request.revision(), ImmutableSortedSet.copyOf(request.checks()).asList());
        CiChecks latest = queue.readState(RecordedChecks::readChecks).join().latest();
        if (checks.supersedes(latest)) {
            Commands.commitCommands(
                    service,
                    queue.readState(view -> createCommands(view, checks)).join());
        } else if (!checks.names().equals(latest.names())) {
            throw new ApiException(
                    ErrorCode.CONFLICTING_CONTENT,
                    "the cluster has recorded the checks " + latest.names() + " at ci_revision " + latest.revision()
                            + ", so ci_revision must be higher, got " + checks.revision());
        }
        return request;
    }

    /** Addresses every queue of the repository, so that the record outlasts the removal of any. */
    private static List<Command> createCommands(QueueView queue, CiChecks checks) {
        return RecordedChecks.streamRepositoryQueues(queue)
                .map(other ->
                        Command.InQueue.addressCommand(other.getName(), new MainlineCommand.RecordCiChecks(checks)))
                .toList();
    }
}
