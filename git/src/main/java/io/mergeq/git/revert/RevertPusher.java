package io.mergeq.git.revert;

import io.mergeq.git.CommitOptions;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import io.mergeq.git.SquashedMessage;
import io.mergeq.git.landing.PushRefusal;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Publishes the commit of a {@link Revert} on the remote. Concurrent and repeated calls with equal arguments return one commit. */
public record RevertPusher(Mirror mirror, CommitOptions options, InstantSource clock) {
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Duration PUSH_TIMEOUT = Duration.ofMinutes(2);

    /**
     * Returns the commit of {@code revert} that {@code ref} names afterwards. It replaces only an earlier commit of the same revert.
     *
     * @param ref a full name in ASCII
     * @param author a user's name
     */
    public String pushRevert(Revert revert, String ref, String author, @Nullable String reason) throws GitException {
        String identity = author.replaceAll("[<>\\p{Cntrl}]", "") + " "
                + options.committer().substring(options.committer().lastIndexOf('<'));
        String message = revert.formatMessage(reason);
        for (int attempt = 1; ; attempt++) {
            String existing = findRemoteCommit(ref);
            if (!existing.isEmpty() && isReusable(existing, revert, ref, identity + "\n" + message)) {
                return existing;
            }
            long timeS = clock.instant().getEpochSecond();
            String commit = new CommitWriter(mirror, options)
                    .writeCommit(
                            revert.tree(),
                            List.of(revert.landedCommit()),
                            identity + " " + timeS + " +0000",
                            timeS,
                            message);
            GitResult push = mirror.pushRefs(
                    List.of("--force-with-lease=" + ref + ":" + existing, commit + ":" + ref),
                    PUSH_TIMEOUT,
                    List.of(ref));
            if (push.exitStatus() == 0) {
                return commit;
            } else if (PushRefusal.findRejection(push)
                    .filter(PushRefusal::isDeclinedByHook)
                    .isPresent()) {
                throw new RevertRefusedException(
                        revert.change(),
                        "cannot be reverted, because a hook or rule of the repository declined " + ref + ": "
                                + push.errorOutput().strip());
            } else if (attempt == MAX_ATTEMPT_COUNT
                    || PushRefusal.findRejection(push).isEmpty()) {
                throw push.toException();
            }
        }
    }

    /** Returns an empty string if {@code ref} does not exist. */
    private String findRemoteCommit(String ref) throws GitException {
        return mirror.listRemoteRefs(ref)
                .lines()
                .filter(line -> line.endsWith("\t" + ref))
                .map(line -> line.substring(0, line.indexOf('\t')))
                .findFirst()
                .orElse("");
    }

    /** A commit that the mainline has merged cannot land again, and one that it has squashed has the statuses of that landing. */
    private boolean isReusable(String commit, Revert revert, String ref, String expectedText) throws GitException {
        mirror.fetchCommits(List.of(commit));
        String description = mirror.getGit()
                .runCommand("log", "-1", "--format=format:%P %T%n%an <%ae>%n%B", commit)
                .output();
        String content = revert.landedCommit() + " " + revert.tree() + "\n";
        if (!description.startsWith(content)) {
            throw new RevertRefusedException(
                    revert.change(),
                    "cannot be reverted while " + ref
                            + " has other commits than its revert; rename or delete that ref");
        }
        return description.equals(content + expectedText)
                && !mirror.isOnMainline(commit)
                && mirror.getGit()
                        .runCommand(
                                "rev-list",
                                "--max-count=1",
                                "--grep=^" + SquashedMessage.COMMIT_PREFIX + commit,
                                revert.landedCommit() + ".." + mirror.getRefs().getLocalRef())
                        .output()
                        .isEmpty();
    }
}
