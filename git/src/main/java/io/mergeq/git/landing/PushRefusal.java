package io.mergeq.git.landing;

import com.google.common.base.Ascii;
import io.mergeq.git.GitResult;
import io.mergeq.git.ResourceErrors;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Why {@code git push --porcelain} did not update a ref.
 *
 * @param status git's summary and reason for the ref, or its error output if it has none
 * @param remoteLines what the remote and its hooks printed
 */
public record PushRefusal(String status, List<String> remoteLines) {
    private static final int MAX_MESSAGE_LENGTH = 2_000;
    private static final String REMOTE_PREFIX = "remote: ";

    /** A rate limit may decline one push and accept the next, so these phrases call for more evidence. */
    private static final Pattern GENERAL_CAUSE = Pattern.compile(
            "rate[ -]limit(ed|ing|s)?\\b(?![-./]\\w)|too many requests|try again later|retry later|temporarily"
                    + "|protected branch|not allowed to push",
            Pattern.CASE_INSENSITIVE);

    static PushRefusal fromPush(GitResult push, String ref) {
        return push.output()
                .lines()
                .filter(line -> line.contains(":" + ref + "\t"))
                .findFirst()
                .map(line -> new PushRefusal(line.substring(line.lastIndexOf('\t') + 1), readRemoteLines(push)))
                .orElseGet(() -> new PushRefusal(push.errorOutput().strip(), List.of()));
    }

    /** Returns why the first rejected ref of {@code push} was rejected. Only a line with the flag {@code !} says that, and only in its summary. */
    public static Optional<PushRefusal> findRejection(GitResult push) {
        return findRejectedRef(push).map(ref -> fromPush(push, ref));
    }

    private static Optional<String> findRejectedRef(GitResult push) {
        List<String> lines = push.output()
                .lines()
                .filter(line -> line.startsWith("!\t") && !line.contains("\t[remote failure]"))
                .toList();
        return lines.stream()
                .filter(line -> !line.contains("(atomic push fail"))
                .findFirst()
                .or(() -> lines.stream().findFirst())
                .map(line -> line.substring(line.indexOf(':') + 1, line.lastIndexOf('\t')));
    }

    /** Describes the failure of an atomic {@code push} by the ref that caused it, because git rejects all the others too. */
    public static String describeAtomicPush(GitResult push) {
        return findRejectedRef(push)
                .map(ref -> ref + " " + fromPush(push, ref).formatMessage())
                .orElseGet(() -> new PushRefusal(push.errorOutput().strip(), List.of()).formatMessage());
    }

    /** Returns whether the ref had another value than {@code --force-with-lease} expected. */
    boolean hasStaleLease() {
        return status.equals("[rejected] (stale info)");
    }

    public boolean isRejectedByRemote() {
        return status.startsWith("[remote rejected]");
    }

    /**
     * Returns whether the cause is a full disk, a timeout, or refs that a mirror which lags had not shown. A hook may use the
     * words of a timeout for anything, so only the transport's count.
     */
    boolean isResourceError() {
        return hasStaleLease()
                || (!isRejectedByRemote() && ResourceErrors.namesTransportTimeout(status))
                || listLines().stream().anyMatch(ResourceErrors::namesFullDisk);
    }

    /** The reason may quote the name of a ref, which has no space. */
    public boolean isDeclinedByHook() {
        return isRejectedByRemote() && status.replaceAll("refs/\\S+", "").contains("declined");
    }

    /** Returns the phrases of the message that suggest an outage or a blocked branch, in lower case. */
    List<String> findGeneralCauses() {
        return GENERAL_CAUSE
                .matcher(formatMessage())
                .results()
                .map(phrase -> Ascii.toLowerCase(phrase.group()))
                .distinct()
                .toList();
    }

    List<String> listLines() {
        return Stream.concat(Stream.of(status), remoteLines.stream()).toList();
    }

    String formatMessage() {
        return Ascii.truncate(String.join(" ", listLines()).strip(), MAX_MESSAGE_LENGTH, "");
    }

    private static List<String> readRemoteLines(GitResult push) {
        return push.errorOutput()
                .lines()
                .filter(line -> line.startsWith(REMOTE_PREFIX))
                .map(line -> line.substring(REMOTE_PREFIX.length()).strip())
                .toList();
    }
}
