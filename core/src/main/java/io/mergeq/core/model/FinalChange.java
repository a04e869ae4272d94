package io.mergeq.core.model;

/** Everything that the history stores about a final change. */
public record FinalChange(
        ChangeOutcome outcome, Payload payload, String submitter, String contentDigest, QueueName queue) {
    public Submission toSubmission() {
        return new Submission(outcome.spec(), payload, submitter, contentDigest);
    }
}
