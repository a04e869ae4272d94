package io.mergeq.worker.command;

import com.google.common.collect.ImmutableList;
import io.mergeq.git.GitException;
import io.mergeq.git.PrimaryReader;
import io.mergeq.git.SubmoduleMirrors;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import java.util.List;
import java.util.Set;

/** The repository that the coordinators read. A worker's own remote may be a mirror of it that lags. */
public interface PrimaryRepository {
    /** Agrees that every commit is missing. */
    PrimaryRepository NONE = (relativeUrls, commit) -> FindCommitResponse.getDefaultInstance();

    /** Blocks until it is known whether the submodule to which {@code relativeUrls} lead has {@code commit}. */
    FindCommitResponse findSubmoduleCommit(List<String> relativeUrls, String commit);

    /** Like {@link #findSubmoduleCommit}, for an object of Git LFS. Without {@code relativeUrls}, it is in this repository. */
    default FindCommitResponse findLfsObject(List<String> relativeUrls, String oid, long size) {
        return FindCommitResponse.getDefaultInstance();
    }

    /** See {@link PrimaryReader#compareTags}. */
    default PrimaryReader.TagDifference compareTags(List<Long> bucketDigests) throws GitException {
        return new PrimaryReader.TagDifference(Set.of(), List.of());
    }

    /** See {@link PrimaryReader#readTagObjects}. */
    default List<String> readTagObjects(List<String> refs) throws GitException {
        return List.of();
    }

    /** Returns the primary repository of the submodule at {@code url}. An absolute URL is the same for every node. */
    default PrimaryRepository resolveSubmodule(String url) {
        if (!SubmoduleMirrors.isRelativeUrl(url)) {
            return NONE;
        }
        PrimaryRepository parent = this;
        return new PrimaryRepository() {
            @Override
            public FindCommitResponse findSubmoduleCommit(List<String> relativeUrls, String commit) {
                return parent.findSubmoduleCommit(prependUrl(relativeUrls), commit);
            }

            @Override
            public FindCommitResponse findLfsObject(List<String> relativeUrls, String oid, long size) {
                return parent.findLfsObject(prependUrl(relativeUrls), oid, size);
            }

            private List<String> prependUrl(List<String> relativeUrls) {
                return ImmutableList.<String>builder()
                        .add(url)
                        .addAll(relativeUrls)
                        .build();
            }
        };
    }
}
