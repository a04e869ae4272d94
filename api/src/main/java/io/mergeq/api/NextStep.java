package io.mergeq.api;

/**
 * What follows a wait or a verdict. Clients show {@code text} as it is.
 *
 * @param text starts with a sentence that says who should act
 */
public record NextStep(Actor actor, String text) {
    /** Who should act. */
    public enum Actor {
        NOBODY("No action is needed."),
        AUTHOR("The author should act."),
        OPERATOR("An operator should act, not the author.");

        private final String sentence;

        Actor(String sentence) {
            this.sentence = sentence;
        }

        public String getSentence() {
            return sentence;
        }

        /** Creates a step of this actor. {@code details} are sentences, or empty. */
        public NextStep createStep(String details) {
            return new NextStep(this, sentence).withDetails(details);
        }
    }

    /** Returns a copy that ends with the sentences {@code details}, which may be empty. */
    public NextStep withDetails(String details) {
        return details.isEmpty() ? this : new NextStep(actor, text + " " + details);
    }
}
