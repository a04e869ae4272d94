package io.mergeq.git.landing;

import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.mainline.LandingIntent;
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
    static final Duration PUSH_TIMEOUT = Duration.ofMinutes(10);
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
        PushRefusal refusal = PushRefusal.fromPush(push, refs.branchRef());
        boolean declined = refusal.isDeclinedByHook()
                && !refusal.namesGeneralCause()
                && new HookCheck(mirror).isCausedByCommits(intent, refs.branchRef(), refusal);
        IntentOutcome.Kind kind = declined ? IntentOutcome.Kind.DECLINED : IntentOutcome.Kind.REMOTE_ERROR;
        return fenceIntent(intent, refsAfterPush, new IntentOutcome(kind, refusal.formatMessage()));
    }

    /** Abandons {@code intent} unless it has already landed. */
    public IntentOutcome abandonIntent(LandingIntent intent, String reason) throws GitException {
        return fenceIntent(
                intent, RemoteRefs.readRefs(mirror), new IntentOutcome(IntentOutcome.Kind.ABANDONED, reason));
    }

    private IntentOutcome fenceIntent(LandingIntent intent, RemoteRefs refs, IntentOutcome abandonment)
            throws GitException {
        if (!refs.fence().equals(intent.expectedFence())) {
            // Version 0.1.0 wrote fences with time 0.
            boolean landed = refs.fence().equals(writeFence(intent, "landed"))
                    || refs.fence().equals(writeFence(intent, "landed", 0));
            return landed ? LANDED : abandonment;
        }
        GitResult push = pushFence(intent, writeFence(intent, "abandoned"), List.of());
        if (push.exitStatus() != 0) {
            throw new GitException("the push of " + RemoteRefs.FENCE_REF + " failed: "
                    + PushRefusal.fromPush(push, RemoteRefs.FENCE_REF).formatMessage());
        }
        return abandonment;
    }

    private GitResult pushFence(LandingIntent intent, String fence, List<String> mainlineArguments)
            throws GitException {
        List<String> arguments = new ArrayList<>(List.of("--atomic"));
        arguments.addAll(mainlineArguments);
        arguments.add("--force-with-lease=" + RemoteRefs.FENCE_REF + ":" + intent.expectedFence());
        arguments.add(fence + ":" + RemoteRefs.FENCE_REF);
        return mirror.pushRefs(arguments, PUSH_TIMEOUT);
    }

    /** The time is recent, because both sides of a push read all history that is newer than a pushed commit. */
    private String writeFence(LandingIntent intent, String outcome) throws GitException {
        return writeFence(intent, outcome, intent.commitTimeS());
    }

    private String writeFence(LandingIntent intent, String outcome, long timeS) throws GitException {
        String emptyTree = mirror.getGit().runCommand("mktree").getFirstLine();
        return new CommitWriter(mirror)
                .writeInternalCommit(emptyTree, List.of(), timeS, "Intent " + intent.id() + " " + outcome + "\n");
    }
}
