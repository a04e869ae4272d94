package io.mergeq.coordinator.landing;

import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.Containers;
import io.mergeq.core.state.PendingChange;
import io.mergeq.git.GitException;
import java.util.List;
import java.util.stream.Stream;

/** The diff of a container starts before the change that it contains, so it is computed again when that change lands first. */
final class ContainerRebases {
    private ContainerRebases() {}

    /** Returns the commands that must precede the completion of {@code intent}, whose push has taken effect. */
    static List<MainlineCommand> createCommands(LandingQueue queue, LandingRepository repository, LandingIntent intent)
            throws GitException {
        List<ChangeId> members = intent.getChanges();
        int rulesVersion = queue.readState((view, submissions) -> view.getRulesVersion());
        List<Submission> containers = queue.readState((view, submissions) -> members.stream()
                .flatMap(id -> Stream.ofNullable(view.findPendingChange(id)))
                .flatMap(member -> Containers.streamSeparableContainers(view, member))
                .map(PendingChange::getId)
                .distinct()
                .map(submissions)
                .toList());
        if (containers.isEmpty() || rulesVersion < RulesVersion.V5) {
            return List.of();
        }
        List<Submission> undecided = queue.readState((view, submissions) -> view.getPendingAndHeldChanges().stream()
                .map(PendingChange::getId)
                .filter(id -> !members.contains(id))
                .map(submissions)
                .toList());
        return repository.rebaseChanges(intent.getTipCommit(), containers, undecided).stream()
                .<MainlineCommand>map(
                        change -> new MainlineCommand.RebaseChange(change.getId(), intent.id(), change.toPayload()))
                .toList();
    }
}
