package io.mergeq.git;

import io.mergeq.core.model.Payload;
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
 * @param baseCommits the latest ancestors of {@code commit} that are on the mainline or belong to other changes
 * @param landedCommits further ancestors that are not part of the change; their squashed form is in a base
 * @param mergeBases its merge bases with the mainline at submission, and the removed ones of a change that it supersedes; empty if unknown
 * @param computedBase how {@code baseCommits} combine into the base of the change's own diff
 * @param pathDigest identifies the paths from which its targets were computed; empty if unknown
 * @param submitter the user who submitted it; empty if unknown
 * @param subject precedes the messages of its commits, or replaces them if it ends with a line feed; may be empty
 * @param tagVersion the remote's tags at submission; null if unknown, or if they are few enough to list for every build
 * @param repeatsRemovedCommit whether a force-push had already removed {@code commit} from the mainline at submission
 */
public record GitChange(
        String branch,
        String commit,
        List<String> baseCommits,
        List<String> landedCommits,
        List<String> mergeBases,
        ComputedBase computedBase,
        String pathDigest,
        String submitter,
        String subject,
        @Nullable TagVersion tagVersion,
        boolean repeatsRemovedCommit) {
    private static final String PAYLOAD_TYPE = "git/2";

    /** The same format, in a build request. Workers of release 0.4 and earlier refuse it, as they would build another tree. */
    private static final String COMPUTED_BASE_PAYLOAD_TYPE = "git/3";

    private static final Pattern COMMIT_ID = Pattern.compile("[0-9a-f]{40}");

    public GitChange {
        baseCommits = List.copyOf(baseCommits);
        landedCommits = List.copyOf(landedCommits);
        mergeBases = List.copyOf(mergeBases);
        if (baseCommits.isEmpty()
                || !Stream.concat(Stream.of(commit), baseCommits.stream()).allMatch(COMMIT_ID.asMatchPredicate())) {
            throw new IllegalArgumentException("commit and at least one of baseCommits must be full commit ids, got "
                    + commit + " and " + baseCommits);
        }
    }

    public GitChange(String branch, String commit, List<String> baseCommits) {
        this(branch, commit, baseCommits, List.of(), List.of(), ComputedBase.NONE, "", "", "", null, false);
    }

    public GitChange withSubmission(String newPathDigest, String newSubmitter, String newSubject) {
        return copyBranch(newPathDigest, newSubmitter, newSubject, tagVersion);
    }

    public GitChange withTagVersion(@Nullable TagVersion newTagVersion) {
        return copyBranch(pathDigest, submitter, subject, newTagVersion);
    }

    /** Adds what force-pushes had removed at submission: the merge bases {@code commits}, and the tip if {@code isRemoved}. */
    public GitChange withRemovedCommits(List<String> commits, boolean isRemoved) {
        List<String> bases =
                Stream.concat(mergeBases.stream(), commits.stream()).toList();
        return new GitChange(
                branch,
                commit,
                baseCommits,
                landedCommits,
                bases,
                computedBase,
                pathDigest,
                submitter,
                subject,
                tagVersion,
                isRemoved);
    }

    /** Returns this change with the base of {@code other}, which has the same commit. The paths of its diff are then unknown. */
    public GitChange withBaseOf(GitChange other) {
        return new GitChange(
                branch,
                commit,
                other.baseCommits,
                other.landedCommits,
                mergeBases,
                other.computedBase,
                "",
                submitter,
                subject,
                tagVersion,
                repeatsRemovedCommit);
    }

    private GitChange copyBranch(String digest, String user, String text, @Nullable TagVersion tags) {
        return new GitChange(
                branch,
                commit,
                baseCommits,
                landedCommits,
                mergeBases,
                computedBase,
                digest,
                user,
                text,
                tags,
                repeatsRemovedCommit);
    }

    /**
     * Returns the commits that the target of a merge counts as a descendant of, unless the base is computed. {@code
     * mainlineCommit} may have gained the change's first commits, but must not make a landed commit a second merge base.
     */
    List<String> listMergeAncestors(String mainlineCommit) {
        return landedCommits.isEmpty()
                ? Stream.concat(Stream.of(mainlineCommit), baseCommits.stream())
                        .distinct()
                        .toList()
                : baseCommits;
    }

    /** Decodes {@code payload}, or throws an {@link IllegalArgumentException} if it is not that of a git change. */
    public static GitChange fromPayload(Payload payload) {
        return fromProto(parsePayload(payload));
    }

    /** Reads every version of the payload. A leader of release 0.5 sends the text version with the message in its binary data. */
    public static GitChangeProto.GitChange parsePayload(Payload payload) {
        try {
            return switch (payload.type()) {
                case PAYLOAD_TYPE, COMPUTED_BASE_PAYLOAD_TYPE ->
                    GitChangeProto.GitChange.parseFrom(payload.binaryData());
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

    /** Returns whether {@code payload} of a build request is from a leader of release 0.3 or 0.4, which may land another tree. */
    public static boolean isFromUnsupportedLeader(Payload payload) {
        GitChangeProto.GitChange change = parsePayload(payload);
        return change.hasStackParent() || change.getSquashedBasesCount() > 0;
    }

    public static Payload createPayload(GitChangeProto.GitChange change) {
        return new Payload(PAYLOAD_TYPE, "", change.toByteArray(), List.of());
    }

    /** Returns the part of {@code payload} that {@link #fromPayload} reads, or all of it if it has another type. */
    public static Payload removeAnalysis(Payload payload) {
        return switch (payload.type()) {
            case PAYLOAD_TYPE, TextPayloadCodec.PAYLOAD_TYPE -> {
                GitChangeProto.GitChange change = fromPayload(payload).toProto().build();
                String type = change.getComputedBase().getDiffersFromGit() ? COMPUTED_BASE_PAYLOAD_TYPE : PAYLOAD_TYPE;
                yield new Payload(type, "", change.toByteArray(), List.of());
            }
            default -> payload;
        };
    }

    public static GitChange fromProto(GitChangeProto.GitChange change) {
        return new GitChange(
                change.getBranch(),
                change.getCommit(),
                change.getBaseCommitsList(),
                change.getLandedCommitsList(),
                change.getMergeBasesList(),
                ComputedBase.fromProto(change.getComputedBase()),
                change.getPathDigest(),
                change.getSubmitter(),
                change.getSubject(),
                change.hasTagVersion()
                        ? new TagVersion(
                                change.getTagVersion().getDigest(),
                                change.getTagVersion().getListedAtMs())
                        : null,
                change.getRepeatsRemovedCommit());
    }

    public GitChangeProto.GitChange.Builder toProto() {
        GitChangeProto.GitChange.Builder builder = GitChangeProto.GitChange.newBuilder()
                .setBranch(branch)
                .setCommit(commit)
                .addAllBaseCommits(baseCommits)
                .addAllLandedCommits(landedCommits)
                .addAllMergeBases(mergeBases)
                .setPathDigest(pathDigest)
                .setSubmitter(submitter)
                .setSubject(subject)
                .setRepeatsRemovedCommit(repeatsRemovedCommit);
        if (!computedBase.equals(ComputedBase.NONE)) {
            builder.setComputedBase(computedBase.toProto());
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
