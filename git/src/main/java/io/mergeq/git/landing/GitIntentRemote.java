package io.mergeq.git.landing;

import com.google.common.collect.Lists;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.Submission;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Pushes intents to a real remote, through a mirror. */
public record GitIntentRemote(Mirror mirror, LandingOptions options) implements IntentRemote {
    static final Duration PUSH_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration DRY_RUN_TIMEOUT = Duration.ofMinutes(2);

    @Override
    public RemoteRefs readRefs() throws GitException {
        return RemoteRefs.readRefs(mirror, options.fenceRef());
    }

    @Override
    public RemoteRefs readRefsWithOptionalMainline() throws GitException {
        return RemoteRefs.readRefsWithOptionalMainline(mirror, options.fenceRef());
    }

    @Override
    public boolean containsCommit(RemoteRefs refs, String commit) throws GitException {
        if (!refs.hasMainline() || refs.tip().equals(commit)) {
            return refs.hasMainline();
        }
        mirror.fetchCommits(List.of(refs.tip()));
        return RemoteIdentity.reachesCommit(mirror, refs.tip(), commit);
    }

    @Override
    public Fence readFence(String commit) throws GitException {
        return Fence.readFence(mirror, commit);
    }

    @Override
    public boolean isFenceOutdated(RemoteRefs refs) throws GitException {
        return isOutdated(options.fenceRef(), refs.fence());
    }

    @Override
    public boolean isTipOutdated(RemoteRefs refs) throws GitException {
        // A listing does not name the branch of a HEAD that has none.
        return !refs.branchRef().isEmpty() && isOutdated(refs.branchRef(), refs.hasMainline() ? refs.tip() : "");
    }

    /** A push reads the refs from the server that takes the writes. This one would change nothing even without the dry run. */
    private boolean isOutdated(String ref, String commit) throws GitException {
        if (!commit.isEmpty()) {
            mirror.fetchFences(List.of(commit));
        }
        GitResult push = mirror.pushRefs(
                List.of("--dry-run", "--force-with-lease=" + ref + ":" + commit, commit + ":" + ref), DRY_RUN_TIMEOUT);
        if (PushRefusal.fromPush(push, ref).hasStaleLease()) {
            return true;
        }
        // A replica answers reads while the primary is unavailable, so a failed push confirms nothing.
        push.requireSuccess();
        return false;
    }

    @Override
    public boolean reproduceCommits(LandingIntent intent, List<Submission> changes) throws GitException {
        // Another version of git may merge differently.
        return mirror.containsCommits(List.of(intent.getTipCommit()))
                || new ChangeApplier(mirror, options.commits().withGroups(intent.getGroups()))
                        .applyChanges(
                                intent.baseCommit(),
                                Lists.transform(changes, Submission::toTreeChange),
                                intent.commitTimeS())
                        .tip()
                        .equals(intent.getTipCommit());
    }

    @Override
    public Optional<FailedPush> pushLanding(LandingIntent intent, String branchRef) throws GitException {
        GitResult push;
        try {
            push = pushFence(
                    intent,
                    writeLandingFence(intent, intent.commitTimeS()),
                    List.of(
                            "--atomic",
                            "--force-with-lease=" + branchRef + ":" + intent.baseCommit(),
                            intent.getTipCommit() + ":" + branchRef),
                    listSubjects(intent));
        } catch (GitException e) {
            // A push can time out for its content, so the intent is abandoned instead of repeated.
            return Optional.of(
                    () -> new IntentOutcome(IntentOutcome.Kind.RESOURCE_ERROR, String.valueOf(e.getMessage())));
        }
        return push.exitStatus() == 0 ? Optional.empty() : Optional.of(() -> findCause(intent, branchRef, push));
    }

    @Override
    public void pushAbandonment(LandingIntent intent) throws GitException {
        String message = Fence.formatAbandonment(intent);
        GitResult push = pushFence(
                intent, writeFence(intent, message, intent.commitTimeS()), List.of(), List.of(options.fenceRef()));
        if (push.exitStatus() != 0) {
            throw new GitException("the push of " + options.fenceRef() + " failed: "
                    + PushRefusal.fromPush(push, options.fenceRef()).formatMessage());
        }
    }

    @Override
    public boolean isLandingFence(LandingIntent intent, String fence) throws GitException {
        // Version 0.1.0 wrote fences with time 0.
        return fence.equals(writeLandingFence(intent, intent.commitTimeS()))
                || fence.equals(writeLandingFence(intent, 0));
    }

    /** A hook may be slow for every landing, or for one change, whose commit differs in each intent. */
    private static List<String> listSubjects(LandingIntent intent) {
        return Stream.concat(Stream.of("landing"), intent.getChanges().stream().map(id -> "landing " + id))
                .toList();
    }

    private IntentOutcome findCause(LandingIntent intent, String branchRef, GitResult push) {
        PushRefusal refusal = PushRefusal.fromPush(push, branchRef);
        if (refusal.isResourceError()) {
            return new IntentOutcome(IntentOutcome.Kind.RESOURCE_ERROR, refusal.formatMessage());
        }
        IntentOutcome.Kind kind;
        try {
            kind = new HookCheck(mirror, options.commits()).classifyRefusal(intent, branchRef, refusal);
        } catch (GitException e) {
            kind = IntentOutcome.Kind.REMOTE_ERROR;
        }
        return new IntentOutcome(kind, refusal.formatMessage());
    }

    private GitResult pushFence(
            LandingIntent intent, String fence, List<String> mainlineArguments, List<String> subjects)
            throws GitException {
        mirror.fetchFences(listFenceParents(intent));
        List<String> arguments = new ArrayList<>(mainlineArguments);
        arguments.add("--force-with-lease=" + options.fenceRef() + ":" + intent.expectedFence());
        arguments.add(fence + ":" + options.fenceRef());
        return mirror.pushRefs(arguments, PUSH_TIMEOUT, subjects);
    }

    private String writeLandingFence(LandingIntent intent, long timeS) throws GitException {
        return writeFence(intent, Fence.formatLanding(intent), timeS);
    }

    /** {@code timeS} should be recent, because both sides of a push read all history that is newer than a pushed commit. */
    private String writeFence(LandingIntent intent, String message, long timeS) throws GitException {
        CommitWriter writer = new CommitWriter(mirror);
        return writer.writeInternalCommit(writer.writeEmptyTree(), listFenceParents(intent), timeS, message);
    }

    /** A fence that is a branch only moves forward, because code hosts refuse to force-push a protected branch. */
    private List<String> listFenceParents(LandingIntent intent) {
        return options.fenceRef().startsWith("refs/heads/")
                        && !intent.expectedFence().isEmpty()
                ? List.of(intent.expectedFence())
                : List.of();
    }
}
