package io.mergeq.git;

import com.google.common.collect.Lists;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Payload;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a change in a git repository.
 *
 * @param branch the submitted branch, for display and supersession only
 * @param commit the pinned commit
 * @param baseCommits ancestors of {@code commit} whose content is not part of the change: its merge base with the
 *     mainline, and the pinned commit of each change that it is stacked on, whether pending or landed
 * @param landedCommits further ancestors whose messages are not part of the change; their squashed form is in a base
 * @param squashedBases the elements of {@code baseCommits} that had landed at submission
 * @param stackParent the change that was pending at submission and that it is stacked on, if that lands squashed
 * @param pathDigest identifies the paths from which its targets were computed; empty if unknown
 * @param submitter the user who submitted it; empty if unknown
 * @param subject precedes the messages of its commits, or replaces them if it ends with a line feed; may be empty
 * @param tagVersion the remote's tags at submission; null if unknown, or if they are few enough to list for every build
 */
public record GitChange(
        String branch,
        String commit,
        List<String> baseCommits,
        List<String> landedCommits,
        List<SquashedBase> squashedBases,
        @Nullable StackParent stackParent,
        String pathDigest,
        String submitter,
        String subject,
        @Nullable TagVersion tagVersion) {
    private static final String PAYLOAD_TYPE = "git/2";
    private static final Pattern COMMIT_ID = Pattern.compile("[0-9a-f]{40}");

    /** A {@code commit} of the branch whose content landed squashed, in {@code mainlineCommit} and perhaps later commits. */
    public record SquashedBase(String commit, String mainlineCommit) {}

    /** A {@code change}, and the elements of {@link GitChange#baseCommits} that belong to it or its pending ancestors. */
    public record StackParent(ChangeId change, List<String> baseCommits) {}

    public GitChange {
        baseCommits = List.copyOf(baseCommits);
        landedCommits = List.copyOf(landedCommits);
        squashedBases = List.copyOf(squashedBases);
        if (baseCommits.isEmpty()
                || !Stream.concat(Stream.of(commit), baseCommits.stream()).allMatch(COMMIT_ID.asMatchPredicate())) {
            throw new IllegalArgumentException("commit and at least one of baseCommits must be full commit ids, got "
                    + commit + " and " + baseCommits);
        }
    }

    public GitChange(String branch, String commit, List<String> baseCommits) {
        this(branch, commit, baseCommits, List.of(), List.of(), null, "", "", "", null);
    }

    public GitChange withSubmission(String newPathDigest, String newSubmitter, String newSubject) {
        return copyBranch(stackParent, newPathDigest, newSubmitter, newSubject, tagVersion);
    }

    public GitChange withTagVersion(@Nullable TagVersion newTagVersion) {
        return copyBranch(stackParent, pathDigest, submitter, subject, newTagVersion);
    }

    public GitChange withStackParent(@Nullable StackParent newStackParent) {
        return copyBranch(newStackParent, pathDigest, submitter, subject, tagVersion);
    }

    private GitChange copyBranch(
            @Nullable StackParent parent, String digest, String user, String text, @Nullable TagVersion tags) {
        return new GitChange(
                branch, commit, baseCommits, landedCommits, squashedBases, parent, digest, user, text, tags);
    }

    /** Decodes {@code payload}, or throws an {@link IllegalArgumentException} if it is not that of a git change. */
    public static GitChange fromPayload(Payload payload) {
        return fromProto(parsePayload(payload));
    }

    /** Reads either version of the payload. */
    public static GitChangeProto.GitChange parsePayload(Payload payload) {
        try {
            return switch (payload.type()) {
                case PAYLOAD_TYPE -> GitChangeProto.GitChange.parseFrom(payload.binaryData());
                case TextPayloadCodec.PAYLOAD_TYPE ->
                    payload.getBinaryLength() > 0
                            ? GitChangeProto.GitChange.parseFrom(payload.binaryData())
                            : TextPayloadCodec.decodeChange(payload.data());
                default ->
                    throw new IllegalArgumentException(
                            "expected a payload of type " + PAYLOAD_TYPE + ", got " + payload.type());
            };
        } catch (IOException e) {
            throw new IllegalArgumentException("a payload of type " + payload.type() + " is invalid", e);
        }
    }

    public static Payload createPayload(GitChangeProto.GitChange change) {
        return new Payload(PAYLOAD_TYPE, "", change.toByteArray(), List.of());
    }

    /** Returns the part of {@code payload} that {@link #fromPayload} reads, or all of it if it has another type. */
    public static Payload removeAnalysis(Payload payload) {
        return switch (payload.type()) {
            case PAYLOAD_TYPE ->
                TextPayloadCodec.encodeForWorker(fromPayload(payload).toProto().build());
            case TextPayloadCodec.PAYLOAD_TYPE -> TextPayloadCodec.removeAnalysis(payload);
            default -> payload;
        };
    }

    public static GitChange fromProto(GitChangeProto.GitChange change) {
        return new GitChange(
                change.getBranch(),
                change.getCommit(),
                change.getBaseCommitsList(),
                change.getLandedCommitsList(),
                Lists.transform(
                        change.getSquashedBasesList(),
                        base -> new SquashedBase(base.getCommit(), base.getMainlineCommit())),
                change.hasStackParent()
                        ? new StackParent(
                                new ChangeId(change.getStackParent().getChange()),
                                List.copyOf(change.getStackParent().getBaseCommitsList()))
                        : null,
                change.getPathDigest(),
                change.getSubmitter(),
                change.getSubject(),
                change.hasTagVersion()
                        ? new TagVersion(
                                change.getTagVersion().getDigest(),
                                change.getTagVersion().getListedAtMs())
                        : null);
    }

    public GitChangeProto.GitChange.Builder toProto() {
        GitChangeProto.GitChange.Builder builder = GitChangeProto.GitChange.newBuilder()
                .setBranch(branch)
                .setCommit(commit)
                .addAllBaseCommits(baseCommits)
                .addAllLandedCommits(landedCommits)
                .setPathDigest(pathDigest)
                .setSubmitter(submitter)
                .setSubject(subject);
        squashedBases.forEach(base ->
                builder.addSquashedBasesBuilder().setCommit(base.commit()).setMainlineCommit(base.mainlineCommit()));
        if (stackParent != null) {
            builder.getStackParentBuilder()
                    .setChange(stackParent.change().value())
                    .addAllBaseCommits(stackParent.baseCommits());
        }
        if (tagVersion != null) {
            builder.getTagVersionBuilder().setDigest(tagVersion.digest()).setListedAtMs(tagVersion.listedAtMs());
        }
        return builder;
    }

    public Payload toPayload() {
        return createPayload(toProto().build());
    }
}
