package io.mergeq.worker.command;

import com.google.common.collect.ImmutableList;
import io.mergeq.git.SubmoduleMirrors;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import java.util.List;

/** The repository that the coordinators read. A worker's own remote may be a mirror of it that lags. */
public interface PrimaryRepository {
    /** Agrees that every commit is missing. */
    PrimaryRepository NONE = (relativeUrls, commit) -> FindCommitResponse.getDefaultInstance();

    /** Blocks until it is known whether the submodule to which {@code relativeUrls} lead has {@code commit}. */
    FindCommitResponse findSubmoduleCommit(List<String> relativeUrls, String commit);

    /** Returns the primary repository of the submodule at {@code url}. An absolute URL is the same for every node. */
    default PrimaryRepository resolveSubmodule(String url) {
        return SubmoduleMirrors.isRelativeUrl(url)
                ? (relativeUrls, commit) -> findSubmoduleCommit(
                        ImmutableList.<String>builder()
                                .add(url)
                                .addAll(relativeUrls)
                                .build(),
                        commit)
                : NONE;
    }
}
