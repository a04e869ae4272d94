package io.mergeq.git.submission;

import com.google.common.collect.Lists;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.SubmissionLog;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The refs on the remote that keep accepted commits reachable.
 *
 * <p>A pin is pushed before its change is accepted, so an unused pin may be about to be used. Each pin therefore has a
 * unique name that starts with the queue time at which the state machine stops accepting it.
 */
public final class CommitPins {
    public static final String PREFIX = "refs/mergeq/changes/";

    private static final Pattern PIN_NAME = Pattern.compile(PREFIX + "(\\d{1,18})-[0-9a-f-]{36}");
    private static final int MAX_DELETIONS_PER_PUSH = 500;
    private static final Duration PUSH_TIMEOUT = Duration.ofMinutes(2);

    /** Allows for final changes without a pin. A pin whose change is not found is deleted when it has expired. */
    private static final int EXTRA_FINAL_CHANGE_COUNT = 200;

    private final Mirror mirror;
    private final SubmissionQueue queue;

    public CommitPins(Mirror mirror, SubmissionQueue queue) {
        this.mirror = mirror;
        this.queue = queue;
    }

    /** Pushes a new pin of the tip of {@code branch}, and returns its name. */
    String createPin(FetchedBranch branch, long expiresAtMs) throws GitException {
        String name = PREFIX + expiresAtMs + "-" + UUID.randomUUID();
        GitResult push = mirror.pushRefs(List.of(branch.tip().id() + ":" + name), PUSH_TIMEOUT);
        if (push.output().contains("declined")) {
            throw new InvalidBranchException(
                    branch.name(),
                    "could not be pinned, because a hook or rule of the repository declined " + name + ": "
                            + push.errorOutput().strip());
        }
        if (push.exitStatus() != 0) {
            throw new GitException("git push failed: " + push.errorOutput().strip() + " "
                    + push.output().strip());
        }
        return name;
    }

    /** Deletes the pins of final changes, and the expired pins of submissions that were never accepted. */
    public void deleteUnusedPins() throws GitException {
        List<MatchResult> pins =
                PIN_NAME.matcher(mirror.listRemoteRefs(PREFIX)).results().toList();
        SubmissionLog.Read undecided = queue.readSubmissionLog(null);
        Set<String> usedPins = collectPins(undecided.requireSubmissions().stream());
        List<MatchResult> candidates =
                pins.stream().filter(pin -> !usedPins.contains(pin.group())).toList();
        if (candidates.isEmpty()) {
            return;
        }
        Set<String> finalPins =
                collectPins(queue.listRecentFinalChanges(candidates.size() + EXTRA_FINAL_CHANGE_COUNT).stream()
                        .map(FinalChange::toSubmission));
        List<String> deletions = candidates.stream()
                .filter(pin -> finalPins.contains(pin.group()) || Long.parseLong(pin.group(1)) <= undecided.timeMs())
                .map(pin -> ":" + pin.group())
                .toList();
        for (List<String> batch : Lists.partition(deletions, MAX_DELETIONS_PER_PUSH)) {
            mirror.pushRefs(batch, PUSH_TIMEOUT).requireSuccess();
        }
    }

    private static Set<String> collectPins(Stream<Submission> submissions) {
        return submissions
                .flatMap(submission -> Stream.ofNullable(
                        AcceptedBranch.fromSubmission(submission).analysis().pin()))
                .collect(Collectors.toSet());
    }
}
