package io.mergeq.core.model;

import java.util.Collection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What an operator sets for one queue. It is replicated, so it holds no secret.
 *
 * @param repository a git URL without credentials or an absolute path, or empty for the cluster's own repository
 * @param branch the mainline's branch, or empty for the repository's default branch, or a {@linkplain #isPattern pattern}
 * @param weight the queue's share of scarce slots, relative to those of the other queues. Only the planner reads it
 * @param maxSlots the most slots that the queue may use at once
 * @param maxGroupSize the most members that a build may land; 1 turns groups off
 * @param wasDefaultBranch whether {@code branch} was the repository's default branch when the queue was added
 * @param parent the queue whose pattern matched {@code branch}, or null if an operator added this queue
 * @param usesCodeHost whether {@code repository} is a further one that is connected to a code host. No update resets it
 * @param usesRepositoryFile whether {@code repository} is a further one that a file of the coordinators configures. No update resets it
 */
public record QueueSettings(
        String repository,
        String branch,
        int weight,
        int maxSlots,
        int maxGroupSize,
        boolean wasDefaultBranch,
        @Nullable QueueName parent,
        QueueOverrides overrides,
        AuthorRules authorRules,
        boolean usesCodeHost,
        boolean usesRepositoryFile) {
    /** The settings of {@link QueueName#DEFAULT} until an operator replaces them. */
    public static final QueueSettings INITIAL = new QueueSettings("", "", 1, Integer.MAX_VALUE, 1);

    public QueueSettings(String repository, String branch, int weight, int maxSlots, int maxGroupSize) {
        this(
                repository,
                branch,
                weight,
                maxSlots,
                maxGroupSize,
                false,
                null,
                QueueOverrides.NONE,
                AuthorRules.NONE,
                false,
                false);
    }

    /** Returns whether both settings name the same branch of the same repository. */
    public boolean hasSameMainline(QueueSettings other) {
        return repository.equals(other.repository) && branch.equals(other.branch);
    }

    /** Returns whether the queue's fence and pins have the names that those of a default branch have in every cluster. */
    public boolean usesDefaultRefs() {
        return branch.isEmpty() || wasDefaultBranch;
    }

    /** Returns whether {@link #branch} has a {@code *}. Such a queue accepts no change, and is the parent of one queue for each matching branch. */
    public boolean isPattern() {
        return branch.contains("*");
    }

    /** Returns the nonempty part of {@code branchName} that the pattern's {@code *} matches, or null if there is no match. */
    public @Nullable String matchBranch(String branchName) {
        int start = branch.indexOf('*');
        int suffixLength = branch.length() - start - 1;
        return start >= 0
                        && branchName.length() >= branch.length()
                        && branchName.startsWith(branch.substring(0, start))
                        && branchName.endsWith(branch.substring(start + 1))
                ? branchName.substring(start, branchName.length() - suffixLength)
                : null;
    }

    /** Returns whether both settings have a pattern in one repository, and some name of a branch matches both. */
    public boolean overlapsPattern(QueueSettings other) {
        if (!isPattern() || !other.isPattern() || !repository.equals(other.repository)) {
            return false;
        }
        String[] parts = branch.split("\\*", 2);
        String[] otherParts = other.branch.split("\\*", 2);
        return (parts[0].startsWith(otherParts[0]) || otherParts[0].startsWith(parts[0]))
                && (parts[1].endsWith(otherParts[1]) || otherParts[1].endsWith(parts[1]));
    }

    public QueueSettings withMaxGroupSize(int newMaxGroupSize) {
        return new QueueSettings(
                repository,
                branch,
                weight,
                maxSlots,
                newMaxGroupSize,
                wasDefaultBranch,
                parent,
                overrides,
                authorRules,
                usesCodeHost,
                usesRepositoryFile);
    }

    public QueueSettings withMainline(String newRepository, String newBranch) {
        return new QueueSettings(
                newRepository,
                newBranch,
                weight,
                maxSlots,
                maxGroupSize,
                wasDefaultBranch,
                parent,
                overrides,
                authorRules,
                usesCodeHost,
                usesRepositoryFile);
    }

    public QueueSettings withOrigin(boolean isDefaultBranch, @Nullable QueueName newParent) {
        return new QueueSettings(
                repository,
                branch,
                weight,
                maxSlots,
                maxGroupSize,
                isDefaultBranch,
                newParent,
                overrides,
                authorRules,
                usesCodeHost,
                usesRepositoryFile);
    }

    /** Returns these settings with those components of {@code other} that never change after its queue was added. */
    public QueueSettings withIdentityOf(QueueSettings other) {
        QueueSettings merged =
                withMainline(other.repository, other.branch).withOrigin(other.wasDefaultBranch, other.parent);
        return merged.withRequirements(other.usesCodeHost, other.usesRepositoryFile);
    }

    /** Returns these settings with the identity of {@code other}, and with its values of {@code selection}. */
    public QueueSettings withValuesOf(QueueSettings other, Collection<QueueSetting> selection) {
        Function<QueueSetting, QueueSettings> source = setting -> selection.contains(setting) ? other : this;
        return new QueueSettings(
                        repository,
                        branch,
                        source.apply(QueueSetting.WEIGHT).weight,
                        source.apply(QueueSetting.MAX_SLOTS).maxSlots,
                        source.apply(QueueSetting.MAX_GROUP_SIZE).maxGroupSize,
                        wasDefaultBranch,
                        parent,
                        new QueueOverrides(
                                source.apply(QueueSetting.MERGE_METHOD)
                                        .overrides
                                        .mergeMethod(),
                                source.apply(QueueSetting.TARGET_COMMAND)
                                        .overrides
                                        .targetCommand(),
                                source.apply(QueueSetting.BUILD_COMMAND)
                                        .overrides
                                        .buildCommand(),
                                source.apply(QueueSetting.BUILD_TIMEOUT_MS)
                                        .overrides
                                        .buildTimeoutMs(),
                                source.apply(QueueSetting.PASS_REUSE).overrides.passReuse()),
                        new AuthorRules(
                                source.apply(QueueSetting.LOW_PRIORITY_AUTHORS)
                                        .authorRules
                                        .lowPriorityAuthors(),
                                source.apply(QueueSetting.MAX_PENDING_PER_AUTHOR)
                                        .authorRules
                                        .maxPendingChanges()),
                        usesCodeHost,
                        usesRepositoryFile)
                .withIdentityOf(other);
    }

    /** Returns these settings with the requirements that they have, and with those that are true here. */
    public QueueSettings withRequirements(boolean needsCodeHost, boolean needsRepositoryFile) {
        return new QueueSettings(
                repository,
                branch,
                weight,
                maxSlots,
                maxGroupSize,
                wasDefaultBranch,
                parent,
                overrides,
                authorRules,
                usesCodeHost || needsCodeHost,
                usesRepositoryFile || needsRepositoryFile);
    }

    public QueueSettings withOverrides(QueueOverrides newOverrides) {
        return new QueueSettings(
                repository,
                branch,
                weight,
                maxSlots,
                maxGroupSize,
                wasDefaultBranch,
                parent,
                newOverrides,
                authorRules,
                usesCodeHost,
                usesRepositoryFile);
    }

    public QueueSettings withAuthorRules(AuthorRules newRules) {
        return new QueueSettings(
                repository,
                branch,
                weight,
                maxSlots,
                maxGroupSize,
                wasDefaultBranch,
                parent,
                overrides,
                newRules,
                usesCodeHost,
                usesRepositoryFile);
    }
}
