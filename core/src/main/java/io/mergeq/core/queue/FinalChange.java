package io.mergeq.core.queue;

/** Everything that the history stores about a final change. */
public record FinalChange(ChangeOutcome outcome, Payload payload, String submitter, String contentDigest) {
    public Submission toSubmission() {
        return new Submission(outcome.spec(), payload, submitter, contentDigest);
    }
}
