package io.mergeq.cli.cluster;

import io.mergeq.api.QueueDetail;
import io.mergeq.api.RequiredCiChecks;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.HostPort;
import io.mergeq.config.RepositoryConfig;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Replicates added checks before their configuration is saved, so that no leader with the previous one lands a change without them. */
record CiCheckRecorder(SelectedRepository selected) {
    /** {@code queues} are those of the repository, or empty if the cluster does not answer. */
    void recordAddedChecks(RepositoryConfig stored, RepositoryConfig updated, Optional<List<QueueDetail>> queues) {
        // A coordinator without the connection lands no pull request.
        if (stored.codeHost().isEmpty()
                || stored.isShadow()
                || stored.listCiChecks().containsAll(updated.listCiChecks())) {
            return;
        }
        if (queues.isEmpty() && (selected.isRunningLocally() || !isOnThisMachine())) {
            throw new CommandException(
                    ExitStatus.UNAVAILABLE,
                    "the checks are not saved, because the cluster cannot record them, and a coordinator without them"
                            + " could land changes. Upgrade and start the coordinators, and repeat this command once"
                            + " 'mergeq queue list' succeeds with "
                            + selected.directory().getClientConfigFile());
        }
        RequiredCiChecks checks = new RequiredCiChecks(
                updated.reviseChecks(stored, Instant.now().getEpochSecond()).ciRevision(), updated.listCiChecks());
        queues.orElse(List.of()).stream()
                .findFirst()
                .ifPresent(
                        queue -> selected.createClient().forQueue(queue.name()).recordCiChecks(checks));
    }

    /** Stopped coordinators of this machine start from the directories that get the checks. */
    private boolean isOnThisMachine() {
        return selected.listCoordinators().get(0).coordinator().orElseThrow().peers().stream()
                .allMatch(peer -> HostPort.isLoopback(peer.grpcAddress().host()));
    }
}
