package io.mergeq.core.model;

/**
 * A change as a client submitted it.
 *
 * @param submitter the authenticated principal
 * @param contentDigest a digest of the request; a repeated id is a retry if and only if the digests are equal
 */
public record Submission(ChangeSpec spec, Payload payload, String submitter, String contentDigest) {
    public BuildRequest.TreeChange toTreeChange() {
        return new BuildRequest.TreeChange(spec.id(), payload);
    }
}
