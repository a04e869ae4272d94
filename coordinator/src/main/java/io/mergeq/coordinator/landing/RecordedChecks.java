package io.mergeq.coordinator.landing;

import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.CiChecks;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.GitException;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The configured checks that leaders and {@code mergeq connect} have recorded. They keep a leader with a stale configuration from dropping a check.
 *
 * @param own the record of one queue
 * @param latest the latest record of any queue of its repository, because a new or idle queue has not recorded it
 */
public record RecordedChecks(CiChecks own, CiChecks latest) {
    public static RecordedChecks readChecks(QueueView queue) {
        CiChecks own = queue.getLedger().getCi().checks();
        CiChecks latest = streamRepositoryQueues(queue)
                .map(other -> other.getLedger().getCi().checks())
                .reduce(own, (known, checks) -> checks.supersedes(known) ? checks : known);
        return new RecordedChecks(own, latest);
    }

    /** Returns the queues that share the checks of {@code queue}, including itself. */
    public static Stream<QueueView> streamRepositoryQueues(QueueView queue) {
        String repository = queue.getSettings().repository();
        return queue.getCluster().getQueues().stream()
                .filter(other -> other.getSettings().repository().equals(repository));
    }

    /** Returns whether a leader with {@code configured} must land nothing. */
    boolean isStale(CiChecks configured) {
        return !configured.supersedes(latest) && !configured.names().equals(latest.names());
    }

    /** Returns the command that updates the queue's record, if it needs one. Throws if {@code configured} is stale. */
    Optional<MainlineCommand> createUpdate(CiChecks configured) throws GitException {
        if (isStale(configured)) {
            throw new GitException("nothing lands, because the leader's configuration is stale: it has ci.checks "
                    + configured.names() + " at ci_revision " + configured.revision()
                    + ", but the cluster has recorded "
                    + latest.names() + " at ci_revision " + latest.revision()
                    + ". Give every coordinator the configuration that 'mergeq connect' or 'mergeq disconnect' last wrote, and restart it;"
                    + " or, to use the leader's checks, set its ci_revision to " + (latest.revision() + 1));
        }
        CiChecks current = configured.supersedes(latest) ? configured : latest;
        return current.equals(own) ? Optional.empty() : Optional.of(new MainlineCommand.RecordCiChecks(current));
    }
}
