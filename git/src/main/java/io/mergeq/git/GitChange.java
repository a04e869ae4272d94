package io.mergeq.git;

import io.mergeq.core.queue.Payload;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The payload of a change in a git repository.
 *
 * @param branch the submitted branch, for display and supersession only
 * @param commit the pinned commit
 * @param baseCommits ancestors of {@code commit} whose content is not part of the change: its merge base with the
 *     mainline, and the pinned commit of each change that it is stacked on, whether pending or landed
 * @param landedCommits further ancestors whose messages are not part of the change; their squashed form is in a base
 */
public record GitChange(String branch, String commit, List<String> baseCommits, List<String> landedCommits) {
    public static final String PAYLOAD_TYPE = "git/1";

    private static final Pattern COMMIT_ID = Pattern.compile("[0-9a-f]{40}");

    private static final Pattern CHANGE_LINES = Pattern.compile(".*\n.*\n.*", Pattern.UNIX_LINES);

    public GitChange {
        baseCommits = List.copyOf(baseCommits);
        landedCommits = List.copyOf(landedCommits);
        if (baseCommits.isEmpty()
                || !Stream.concat(Stream.of(commit), baseCommits.stream()).allMatch(COMMIT_ID.asMatchPredicate())) {
            throw new IllegalArgumentException("commit and at least one of baseCommits must be full commit ids, got "
                    + commit + " and " + baseCommits);
        }
    }

    public GitChange(String branch, String commit, List<String> baseCommits) {
        this(branch, commit, baseCommits, List.of());
    }

    /** Decodes the first three lines of {@code payload}, or throws an {@link IllegalArgumentException} if it has another type. */
    public static GitChange fromPayload(Payload payload) {
        String[] lines = payload.data().split("\n", 4);
        if (!payload.type().equals(PAYLOAD_TYPE) || lines.length < 3) {
            throw new IllegalArgumentException(
                    "expected a payload of type " + PAYLOAD_TYPE + ", got " + payload.type());
        }
        List<String> commits = List.of(lines[0].split(" ", -1));
        return new GitChange(
                lines[2], commits.get(0), List.of(lines[1].split(" ", -1)), commits.subList(1, commits.size()));
    }

    /** Returns the lines of {@code payload} that {@link #fromPayload} reads, or all of it if it has another type. */
    public static Payload removeAnalysis(Payload payload) {
        if (!payload.type().equals(PAYLOAD_TYPE)) {
            return payload;
        }
        Matcher lines = CHANGE_LINES.matcher(payload.data());
        return lines.lookingAt() ? new Payload(PAYLOAD_TYPE, lines.group(), List.of()) : payload;
    }

    public Payload toPayload() {
        String commits =
                Stream.concat(Stream.of(commit), landedCommits.stream()).collect(Collectors.joining(" "));
        return new Payload(PAYLOAD_TYPE, commits + "\n" + String.join(" ", baseCommits) + "\n" + branch, List.of());
    }
}
