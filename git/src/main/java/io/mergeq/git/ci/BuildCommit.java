package io.mergeq.git.ci;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.common.primitives.Longs;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.CommitWriter;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The one commit of a run on the team's CI. Its message has no text of a change, and these trailers:
 *
 * <pre>
 * Mergeq-Run: ID LINEAGE
 * Mergeq-Queue: NAME
 * Mergeq-Base: COMMIT
 * Mergeq-Check: NAME
 * Mergeq-Quarantined-Test: NAME
 * Mergeq-Quarantined-Target: NAME
 * Mergeq-Target: NAME
 * </pre>
 *
 * <p>The last four are repeated for each check, test, pair and target. {@code NAME} is percent-encoded, or {@code *} for all targets.
 *
 * @param lineage distinguishes the runs of clusters that use the same repository one after another
 * @param baseCommit the mainline's tip, which is the only parent
 * @param quarantinedPairs see {@link io.mergeq.core.model.BuildRequest#listQuarantinedPairs}
 */
public record BuildCommit(
        BuildId run,
        String lineage,
        QueueName queue,
        String baseCommit,
        String tree,
        List<String> checks,
        List<String> targets,
        List<String> quarantinedTests,
        List<String> quarantinedPairs) {
    /** CI systems put the message in an environment variable, which Windows limits to 32,767 characters. */
    private static final int MAX_LIST_TRAILERS_LENGTH = 30_000;

    /** Escapes the characters of {@code [skip ci]}, {@code ***NO_CI***}, mentions and references to issues. */
    private static final Escaper NAME_ESCAPER = new PercentEscaper("/:._-+=,", /* plusForSpace= */ false);

    private static final Pattern INVALID_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");
    private static final String TARGET_TRAILER = "Mergeq-Target: ";
    private static final String ALL_TARGETS_TRAILER = TARGET_TRAILER + ChangeSpec.ALL_TARGETS + "\n";

    private static final String QUEUE_TRAILER = "Mergeq-Queue: ";
    private static final String CHECK_TRAILER = "Mergeq-Check: ";

    /** A branch that the cluster of {@code lineage} has pushed for {@code queue}. */
    public record PushedBranch(String queue, String lineage, CiBranch branch) {}

    public BuildCommit {
        checks = List.copyOf(checks);
        targets = List.copyOf(targets);
        quarantinedTests = List.copyOf(quarantinedTests);
        quarantinedPairs = List.copyOf(quarantinedPairs);
    }

    /** Creates a commit whose {@code quarantinedTests} apply to all targets. */
    public BuildCommit(
            BuildId run,
            String lineage,
            QueueName queue,
            String baseCommit,
            String tree,
            List<String> checks,
            List<String> targets,
            List<String> quarantinedTests) {
        this(run, lineage, queue, baseCommit, tree, checks, targets, quarantinedTests, List.of());
    }

    /** Writes the commit to {@code mirror}, which must have {@code tree} and {@code baseCommit}, and returns its id. */
    public String writeCommit(Mirror mirror, CommitOptions options, long timeS) throws GitException {
        return new CommitWriter(mirror, options).writeInternalCommit(tree, List.of(baseCommit), timeS, formatMessage());
    }

    /** Describes the branch of {@code run} by its fetched tip {@code commit}, unless somebody else has written that commit. */
    public static Optional<PushedBranch> readBranch(Mirror mirror, BuildId run, String commit) throws GitException {
        List<String> lines = mirror.getGit()
                .runCommand("log", "-1", "--format=%ct%n%B", commit)
                .output()
                .lines()
                .toList();
        List<String> checks = listTrailers(lines, CHECK_TRAILER);
        List<String> lineages = listTrailers(lines, "Mergeq-Run: " + run + " ");
        if (checks.isEmpty() || lineages.isEmpty()) {
            return Optional.empty();
        }
        long timeMs = 1_000 * Objects.requireNonNullElse(Longs.tryParse(lines.get(0)), 0L);
        return listTrailers(lines, QUEUE_TRAILER).stream()
                .findFirst()
                .map(queue -> new PushedBranch(queue, lineages.get(0), new CiBranch(run, commit, checks, timeMs, 0)));
    }

    private static List<String> listTrailers(List<String> lines, String prefix) {
        return lines.stream()
                .filter(line ->
                        line.startsWith(prefix) && !INVALID_ESCAPE.matcher(line).find())
                .map(line ->
                        URLDecoder.decode(line.substring(prefix.length()).replace("+", "%2B"), StandardCharsets.UTF_8))
                .toList();
    }

    private static String formatTrailers(String prefix, List<String> names) {
        return names.stream().map(name -> prefix + encodeName(name) + "\n").collect(Collectors.joining());
    }

    private String formatMessage() {
        String targetTrailers = formatTrailers(TARGET_TRAILER, targets);
        String testTrailers = formatTrailers("Mergeq-Quarantined-Test: ", quarantinedTests)
                + formatTrailers("Mergeq-Quarantined-Target: ", quarantinedPairs);
        boolean namesAllTargets = targets.contains(ChangeSpec.ALL_TARGETS)
                || testTrailers.length() + targetTrailers.length() > MAX_LIST_TRAILERS_LENGTH;
        return "Test mergeq run " + run + "\n\nMergeq-Run: " + run + " " + lineage + "\n"
                + formatTrailers(QUEUE_TRAILER, List.of(queue.value())) + "Mergeq-Base: " + baseCommit + "\n"
                + formatTrailers(CHECK_TRAILER, checks) + testTrailers
                + (namesAllTargets ? ALL_TARGETS_TRAILER : targetTrailers);
    }

    /** GitHub's trailer {@code skip-checks:true} consists of characters that targets commonly have. */
    private static String encodeName(String name) {
        return NAME_ESCAPER.escape(name).replaceAll("(?i)(skip)-(checks)", "$1%2D$2");
    }
}
