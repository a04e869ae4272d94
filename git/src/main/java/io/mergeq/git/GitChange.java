package io.mergeq.git;

import io.mergeq.core.Payload;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The payload of a change in a git repository.
 *
 * @param branch the submitted branch, for display and supersession only
 * @param commit the pinned commit
 * @param baseCommits ancestors of {@code commit} whose content is not part of the change: its merge base with the
 *     mainline, and the pinned commit of each change that it is stacked on, whether pending or landed
 */
public record GitChange(String branch, String commit, List<String> baseCommits) {
    public static final String PAYLOAD_TYPE = "git/1";

    private static final Pattern COMMIT_ID = Pattern.compile("[0-9a-f]{40}");

    public GitChange {
        baseCommits = List.copyOf(baseCommits);
        if (baseCommits.isEmpty()
                || !Stream.concat(Stream.of(commit), baseCommits.stream()).allMatch(COMMIT_ID.asMatchPredicate())) {
            throw new IllegalArgumentException("commit and at least one of baseCommits must be full commit ids, got "
                    + commit + " and " + baseCommits);
        }
    }

    /** Decodes {@code payload}, or throws an {@link IllegalArgumentException} if it has another type. */
    public static GitChange fromPayload(Payload payload) {
        String[] lines = payload.data().split("\n", 3);
        if (!payload.type().equals(PAYLOAD_TYPE) || lines.length != 3) {
            throw new IllegalArgumentException(
                    "expected a payload of type " + PAYLOAD_TYPE + ", got " + payload.type());
        }
        return new GitChange(lines[2], lines[0], List.of(lines[1].split(" ", -1)));
    }

    public Payload toPayload() {
        return new Payload(PAYLOAD_TYPE, commit + "\n" + String.join(" ", baseCommits) + "\n" + branch, List.of());
    }
}
