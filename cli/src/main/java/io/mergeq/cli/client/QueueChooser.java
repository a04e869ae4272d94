package io.mergeq.cli.client;

import com.google.common.collect.Maps;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueNames;
import io.mergeq.api.client.QueueSettingsClient;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.TerminalText;
import io.mergeq.core.model.QueueSettings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the queue of a submitted branch. Two repositories can both have a branch {@code fix}, so the user's clone is evidence of which is meant. */
final class QueueChooser {
    private static final int MAX_LISTED_QUEUES = 10;

    private QueueChooser() {}

    /** Unless {@code cloneCommit} is null, the branch must be at it, because no remote of the clone is known as the queue's repository. */
    record Choice(String queue, @Nullable String cloneCommit) {}

    /** Returns the queue for {@code ref}, or throws if it is ambiguous, or if {@code requestedName} serves another repository than the clone's. */
    static Choice chooseQueue(
            LocalClone clone, QueueSettingsClient client, @Nullable String requestedName, String ref) {
        Map<String, List<QueueDetail>> queuesByRemote =
                Map.copyOf(Maps.transformValues(clone.urlsByRemote(), url -> listQueues(client, url)));
        String branch = ref.replaceFirst("^refs/heads/", "");
        // The remote may be a fork or an alias of the queue's repository, or another repository that the user may not
        // read.
        return queuesByRemote.values().stream().allMatch(List::isEmpty)
                ? new Choice(
                        Objects.requireNonNullElse(requestedName, QueueNames.DEFAULT),
                        clone.findPushedCommit(branch).orElse(null))
                : new Choice(chooseQueueOfClone(clone, client, queuesByRemote, requestedName, branch), null);
    }

    private static String chooseQueueOfClone(
            LocalClone clone,
            QueueSettingsClient client,
            Map<String, List<QueueDetail>> queuesByRemote,
            @Nullable String requestedName,
            String branch) {
        List<String> names = queuesByRemote.values().stream()
                .flatMap(List::stream)
                .map(QueueDetail::name)
                .distinct()
                .sorted()
                .toList();
        List<String> branchQueues = queuesByRemote.values().stream()
                .flatMap(List::stream)
                .filter(queue -> !queue.hasPattern())
                .map(QueueDetail::name)
                .distinct()
                .sorted()
                .toList();
        if (requestedName != null) {
            // The coordinator adds the queue of a pattern's new branch at its first submission.
            boolean belongsToPattern = queuesByRemote.values().stream()
                    .flatMap(List::stream)
                    .anyMatch(queue -> queue.hasPattern() && requestedName.startsWith(queue.name() + "/"));
            if (!names.contains(requestedName) && !belongsToPattern) {
                // This reports a queue that does not exist.
                client.listQueues(requestedName, null);
                throw new CommandException(
                        ExitStatus.USAGE_ERROR,
                        "queue " + requestedName + " serves another repository than this clone's, whose queues are "
                                + formatNames(branchQueues)
                                + "; submit from a clone of that repository, or add --expected-commit");
            }
            return requestedName;
        }
        if (!names.contains(QueueNames.DEFAULT)) {
            // A pattern also stands for new branches, which have no queue yet.
            if (names.size() != 1 || branchQueues.isEmpty()) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR,
                        "this clone's repository has the queues " + formatNames(names) + "; choose one with --queue");
            }
            return branchQueues.get(0);
        }
        if (names.size() > 1) {
            queuesByRemote.forEach((remote, queues) -> requireDefaultBase(clone, remote, queues, branch));
        }
        return QueueNames.DEFAULT;
    }

    /** A backport that goes to the default queue would take the release branch's commits with it. */
    private static void requireDefaultBase(LocalClone clone, String remote, List<QueueDetail> queues, String branch) {
        boolean hasDefaultBranch = clone.hasDefaultBranch(remote);
        List<String> names = (hasDefaultBranch ? clone.listBaseBranches(remote, branch) : clone.listBranches(remote))
                .stream()
                        .filter(base -> !base.equals(branch))
                        .flatMap(base -> findQueueName(queues, base).stream())
                        .toList();
        if (!names.isEmpty()) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    branch + (hasDefaultBranch ? " is" : " may be") + " based on the branch of queue "
                            + formatNames(names)
                            + "; choose that queue or default with --queue"
                            + (hasDefaultBranch
                                    ? ""
                                    : ", or record the default branch in this clone with 'git remote set-head " + remote
                                            + " --auto'"));
        }
    }

    /** Returns the queue that {@code branch} has, or that it will get from a pattern. */
    private static Optional<String> findQueueName(List<QueueDetail> queues, String branch) {
        return queues.stream()
                .filter(queue -> branch.equals(queue.branch()))
                .map(QueueDetail::name)
                .findFirst()
                .or(() -> queues.stream()
                        .filter(QueueDetail::hasPattern)
                        .flatMap(queue -> Stream.ofNullable(QueueSettings.INITIAL
                                        .withMainline("", Objects.requireNonNull(queue.branch()))
                                        .matchBranch(branch))
                                .map(match -> queue.name() + "/" + match))
                        .findFirst());
    }

    private static List<QueueDetail> listQueues(QueueSettingsClient client, String url) {
        try {
            return client.listQueues(QueueNames.ALL, url).queues();
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            // The coordinator has a release without queues.
            return List.of();
        }
    }

    private static String formatNames(List<String> names) {
        return TerminalText.formatList(names, MAX_LISTED_QUEUES);
    }
}
