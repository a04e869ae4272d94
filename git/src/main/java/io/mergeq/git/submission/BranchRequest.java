package io.mergeq.git.submission;

import com.google.common.hash.Hashing;
import io.mergeq.core.queue.ChangeId;
import java.nio.charset.StandardCharsets;

/** A user's request to land {@code ref}, which is a valid ref name. */
public record BranchRequest(ChangeId id, String ref, String submitter, boolean administrator) {
    public BranchRequest {
        ref = BranchFetcher.normalizeRef(ref);
    }

    /** Hashes the name and not the commit, so that a retry is recognized after the ref has moved. Digests are stored. */
    String computeDigest() {
        return Hashing.sha256().hashString("ref " + ref, StandardCharsets.UTF_8).toString();
    }
}
