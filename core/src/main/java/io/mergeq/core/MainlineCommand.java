package io.mergeq.core;

import org.jspecify.annotations.Nullable;

/** What the leader reports about the git remote. Each names the state that it expects, so a late one is rejected. */
public sealed interface MainlineCommand extends Command.RepositoryCommand {
    /**
     * Records a new tip. After the first one, changes land only through intents.
     *
     * @param expectedSequence {@link QueueView#getNextSequence} when the changes that {@code update} covers were read
     * @param landsWithoutBuild whether the verdicts of the update's landed changes name no build. Earlier releases named any
     *     passed build, although it may have tested another tree, and their commands keep that effect
     */
    record UpdateMainline(MainlineUpdate update, long expectedSequence, boolean landsWithoutBuild)
            implements MainlineCommand {
        /** Creates the command of an earlier release. */
        public UpdateMainline(MainlineUpdate update, long expectedSequence) {
            this(update, expectedSequence, false);
        }
    }

    /** Opens an intent. Its members accept no other verdict until it completes or is abandoned. */
    record BeginLanding(LandingIntent intent) implements MainlineCommand {}

    /** Lands the members of an intent whose push took effect. */
    record CompleteLanding(String intentId) implements MainlineCommand {}

    /** Closes an intent whose push can no longer take effect. Its members stay pending. */
    record AbandonLanding(String intentId, String reason) implements MainlineCommand {}

    /** Fails a change without dependencies that cannot be merged with or pushed onto {@code mainlineCommit}. */
    record RejectChange(ChangeId change, String mainlineCommit, FailureReason reason, String message)
            implements MainlineCommand {}

    /** Records why the remote cannot be used, or with null that it can. */
    record SetRemoteError(@Nullable String message) implements MainlineCommand {}

    /** Builds a broken mainline again, in case the cause was outside the repository. */
    record RecheckMainline() implements MainlineCommand {}
}
