package io.mergeq.git.landing;

import io.mergeq.core.BuildRequest;
import io.mergeq.core.LandingIntent;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides intents on the remote. Landing and abandonment both move the fencing ref by compare-and-swap from the
 * intent's expected value, so exactly one of them takes effect, however many leaders try and however late.
 */
public final class IntentPusher {
    private static final Duration PUSH_TIMEOUT = Duration.ofMinutes(10);
    private static final IntentOutcome LANDED = new IntentOutcome(IntentOutcome.Kind.LANDED, "");

    private final Mirror mirror;

    public IntentPusher(Mirror mirror) {
        this.mirror = mirror;
    }

    /**
     * Pushes {@code intent}, whose members are {@code changes}, and abandons it if that fails.
     *
     * @throws GitException if the outcome is still unknown; the call may be repeated
     */
    public IntentOutcome finishIntent(LandingIntent intent, List<BuildRequest.TreeChange> changes) throws GitException {
        RemoteRefs refs = RemoteRefs.readRefs(mirror);
        if (!refs.fence().equals(intent.expectedFence()) || !refs.tip().equals(intent.baseCommit())) {
            return abandonIntent(intent, "the remote changed");
        }
        // Another version of git may merge differently.
        if (!mirror.containsCommits(List.of(intent.getTipCommit()))
                && !new ChangeApplier(mirror)
                        .applyChanges(intent.baseCommit(), changes, intent.commitTimeS())
                        .tip()
                        .equals(intent.getTipCommit())) {
            return abandonIntent(intent, "its commits could not be reproduced");
        }
        GitResult push = pushFence(
                intent,
                writeFence(intent, "landed"),
                List.of(
                        "--force-with-lease=" + refs.branchRef() + ":" + intent.baseCommit(),
                        intent.getTipCommit() + ":" + refs.branchRef()));
        if (push.exitStatus() == 0) {
            return LANDED;
        }
        RemoteRefs refsAfterPush = RemoteRefs.readRefs(mirror);
        if (!refsAfterPush.equals(refs)) {
            return abandonIntent(intent, "the remote changed");
        }
        return fenceIntent(intent, refsAfterPush, IntentOutcome.fromFailedPush(push, refs.branchRef()));
    }

    /** Abandons {@code intent} unless it has already landed. */
    public IntentOutcome abandonIntent(LandingIntent intent, String reason) throws GitException {
        return fenceIntent(
                intent, RemoteRefs.readRefs(mirror), new IntentOutcome(IntentOutcome.Kind.ABANDONED, reason));
    }

    private IntentOutcome fenceIntent(LandingIntent intent, RemoteRefs refs, IntentOutcome abandonment)
            throws GitException {
        if (!refs.fence().equals(intent.expectedFence())) {
            return refs.fence().equals(writeFence(intent, "landed")) ? LANDED : abandonment;
        }
        GitResult push = pushFence(intent, writeFence(intent, "abandoned"), List.of());
        if (push.exitStatus() != 0) {
            throw new GitException("the push of " + RemoteRefs.FENCE_REF + " failed: "
                    + IntentOutcome.fromFailedPush(push, RemoteRefs.FENCE_REF).message());
        }
        return abandonment;
    }

    private GitResult pushFence(LandingIntent intent, String fence, List<String> mainlineArguments)
            throws GitException {
        List<String> arguments = new ArrayList<>(List.of("push", "--porcelain", "--atomic", Mirror.REMOTE));
        arguments.addAll(mainlineArguments);
        arguments.add("--force-with-lease=" + RemoteRefs.FENCE_REF + ":" + intent.expectedFence());
        arguments.add(fence + ":" + RemoteRefs.FENCE_REF);
        return mirror.getRemoteGit().withTimeout(PUSH_TIMEOUT).runUnchecked("", arguments);
    }

    private String writeFence(LandingIntent intent, String outcome) throws GitException {
        String emptyTree = mirror.getGit().runCommand("mktree").getFirstLine();
        return new CommitWriter(mirror)
                .writeInternalCommit(emptyTree, List.of(), "Intent " + intent.id() + " " + outcome + "\n");
    }
}
