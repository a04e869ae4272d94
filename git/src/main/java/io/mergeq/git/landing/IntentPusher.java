package io.mergeq.git.landing;

import com.google.common.collect.Lists;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.queue.Submission;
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
    private final LandingOptions options;

    public IntentPusher(Mirror mirror, LandingOptions options) {
        this.options = options;
        this.mirror = mirror;
    }

    /**
     * Pushes {@code intent}, whose members are {@code changes}, and abandons it if that fails.
     *
     * @throws GitException if the outcome is still unknown; the call may be repeated
     */
    public IntentOutcome finishIntent(LandingIntent intent, List<Submission> changes) throws GitException {
        RemoteRefs refs = readRefs();
        if (!refs.fence().equals(intent.expectedFence()) || !refs.tip().equals(intent.baseCommit())) {
            return abandonIntent(intent, "the remote changed");
        }
        // Another version of git may merge differently.
        if (!mirror.containsCommits(List.of(intent.getTipCommit()))
                && !new ChangeApplier(mirror, options.commits())
                        .applyChanges(
                                intent.baseCommit(),
                                Lists.transform(changes, Submission::toTreeChange),
                                intent.commitTimeS())
                        .tip()
                        .equals(intent.getTipCommit())) {
            return abandonIntent(intent, "its commits could not be reproduced");
        }
        GitResult push = pushFence(
                intent,
                writeFence(intent, "landed"),
                List.of(
                        "--atomic",
                        "--force-with-lease=" + refs.branchRef() + ":" + intent.baseCommit(),
                        intent.getTipCommit() + ":" + refs.branchRef()));
        if (push.exitStatus() == 0) {
            return LANDED;
        }
        RemoteRefs refsAfterPush = readRefs();
        if (!refsAfterPush.equals(refs)) {
            return abandonIntent(intent, "the remote changed");
        }
        PushRefusal refusal = PushRefusal.fromPush(push, refs.branchRef());
        boolean declined = refusal.isDeclinedByHook()
                && new HookCheck(mirror, options.commits()).isCausedByCommits(intent, refs.branchRef(), refusal);
        IntentOutcome.Kind kind = declined ? IntentOutcome.Kind.DECLINED : IntentOutcome.Kind.REMOTE_ERROR;
        return fenceIntent(intent, refsAfterPush, new IntentOutcome(kind, refusal.formatMessage()));
    }

    /** Abandons {@code intent} unless it has already landed. */
    public IntentOutcome abandonIntent(LandingIntent intent, String reason) throws GitException {
        return fenceIntent(intent, readRefs(), new IntentOutcome(IntentOutcome.Kind.ABANDONED, reason));
    }

    public RemoteRefs readRefs() throws GitException {
        return RemoteRefs.readRefs(mirror, options.fenceRef());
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
            throw new GitException("the push of " + options.fenceRef() + " failed: "
                    + PushRefusal.fromPush(push, options.fenceRef()).formatMessage());
        }
        return abandonment;
    }

    private GitResult pushFence(LandingIntent intent, String fence, List<String> mainlineArguments)
            throws GitException {
        mirror.fetchCommits(listFenceParents(intent));
        List<String> arguments = new ArrayList<>(mainlineArguments);
        arguments.add("--force-with-lease=" + options.fenceRef() + ":" + intent.expectedFence());
        arguments.add(fence + ":" + options.fenceRef());
        return mirror.pushRefs(arguments, PUSH_TIMEOUT);
    }

    /** The time is recent, because both sides of a push read all history that is newer than a pushed commit. */
    private String writeFence(LandingIntent intent, String outcome) throws GitException {
        return writeFence(intent, outcome, intent.commitTimeS());
    }

    private String writeFence(LandingIntent intent, String outcome, long timeS) throws GitException {
        CommitWriter writer = new CommitWriter(mirror);
        return writer.writeInternalCommit(
                writer.writeEmptyTree(),
                listFenceParents(intent),
                timeS,
                "Intent " + intent.id() + " " + outcome + "\n");
    }

    /** A fence that is a branch only moves forward, because code hosts refuse to force-push a protected branch. */
    private List<String> listFenceParents(LandingIntent intent) {
        return options.fenceRef().startsWith("refs/heads/")
                        && !intent.expectedFence().isEmpty()
                ? List.of(intent.expectedFence())
                : List.of();
    }
}
