package io.mergeq.git.landing;

import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.state.MainlineView;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value of the fencing ref: a commit without files, with this message. Earlier releases wrote only its first lines.
 *
 * <pre>
 * Intent ID@LINEAGE.EPOCH landed|abandoned
 *
 * TIP
 * Position: POSITION
 * Branch: REF
 *
 * [skip ci]
 * </pre>
 *
 * @param commit is empty if the ref does not exist
 * @param owner is null for an absent fence, and for one that an operator or a release up to 0.4 has pushed
 * @param tip the mainline's tip after the push of this fence
 * @param position see {@link MainlineView#getPosition}. It is 0 if the fence names none
 * @param branchRef the default branch at the push of this fence
 */
public record Fence(
        String commit,
        @Nullable FenceOwner owner,
        @Nullable String tip,
        long position,
        @Nullable String branchRef) {
    public static final Fence ABSENT = new Fence("", null, null, 0, null);

    /** Starts the id of an intent whose fence names the mainline's tip. No UUID starts with it. */
    static final String NAMED_MAINLINE_PREFIX = "m";

    /** Follows {@link #NAMED_MAINLINE_PREFIX} in the id of an intent whose fence starts no CI. Release 0.5 would not recognize that fence. */
    public static final String SKIP_CI_PREFIX = "skip-";

    private static final Pattern MESSAGE = Pattern.compile("Intent \\S+@(?<lineage>\\w+)\\.(?<epoch>\\d{1,18}) .*"
            + "(?:\n\n(?<tip>[0-9a-f]{40})(?:\nPosition: (?<position>\\d{1,18})\nBranch: (?<branch>[^\n]+))?)?");

    public static Fence readFence(Mirror mirror, String commit) throws GitException {
        if (commit.isEmpty()) {
            return ABSENT;
        }
        mirror.fetchFences(List.of(commit));
        String[] parentsAndMessage = mirror.getGit()
                .runCommand("log", "-1", "--format=%P%n%B", commit)
                .output()
                .split("\n", 2);
        if (!parentsAndMessage[0].isEmpty()) {
            mirror.recordFenceChain(commit);
        }
        return parseMessage(commit, parentsAndMessage[1]);
    }

    public static Fence parseMessage(String commit, String message) {
        Matcher fields = MESSAGE.matcher(message);
        if (!fields.lookingAt()) {
            return new Fence(commit, null, null, 0, null);
        }
        String position = fields.group("position");
        return new Fence(
                commit,
                new FenceOwner(fields.group("lineage"), Long.parseLong(fields.group("epoch"))),
                fields.group("tip"),
                position == null ? 0 : Long.parseLong(position),
                fields.group("branch"));
    }

    /** Moves {@code ref} from this value to one without an owner, as an operator's push does. That is a fast-forward, which a protected branch allows. */
    public void releaseRef(Mirror mirror, String ref, long timeS) throws GitException {
        CommitWriter writer = new CommitWriter(mirror);
        String successor = writer.writeInternalCommit(
                writer.writeEmptyTree(), List.of(commit), timeS, "Release the fence\n\n[skip ci]\n");
        GitResult push = mirror.pushRefs(
                List.of("--force-with-lease=" + ref + ":" + commit, successor + ":" + ref),
                GitIntentRemote.PUSH_TIMEOUT);
        if (push.exitStatus() != 0) {
            throw new GitException("the push of " + ref + " failed: "
                    + PushRefusal.fromPush(push, ref).formatMessage());
        }
    }

    public static String formatLanding(LandingIntent intent) {
        return formatMessage(intent, "landed", intent.getTipCommit());
    }

    public static String formatAbandonment(LandingIntent intent) {
        return formatMessage(intent, "abandoned", intent.baseCommit());
    }

    /** The message depends only on {@code intent}, so that every later leader recognizes it. */
    private static String formatMessage(LandingIntent intent, String outcome, String tip) {
        return "Intent " + intent.id() + " " + outcome + "\n"
                + (intent.id().startsWith(NAMED_MAINLINE_PREFIX) ? "\n" + tip + "\n" : "")
                + (intent.position() > 0
                        ? "Position: " + intent.position() + "\nBranch: " + intent.branchRef() + "\n"
                        : "")
                + (intent.id().startsWith(NAMED_MAINLINE_PREFIX + SKIP_CI_PREFIX) ? "\n[skip ci]\n" : "");
    }
}
