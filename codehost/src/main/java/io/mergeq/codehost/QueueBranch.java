package io.mergeq.codehost;

import io.mergeq.config.LandingConfig;
import io.mergeq.git.QueueRefs;
import java.util.Optional;

/**
 * A branch that {@code mergeq connect} protects for its queue.
 *
 * @param name empty for the repository's default branch, or a pattern
 * @param landing has the queue's merge method
 */
public record QueueBranch(String name, LandingConfig landing) {

    /** Matches the fence of every branch but the default one, in the syntax of both hosts. */
    public static final String FENCE_PATTERN = LandingConfig.FENCE_BRANCH + "-*";

    /** Returns whether each branch that matches {@code name} gets a queue when it is created. No branch's name has an asterisk. */
    public boolean isPattern() {
        return name.contains("*");
    }

    public String resolveName(String defaultBranch) {
        return name.isEmpty() ? defaultBranch : name;
    }

    /** Returns the branch that is the queue's fence, unless that is the default branch's. */
    public Optional<String> findOwnFence(String defaultBranch) {
        return Optional.of(resolveName(defaultBranch))
                .filter(branch -> !branch.equals(defaultBranch))
                .map(branch ->
                        new QueueRefs(branch, /* usesDefaultNames= */ false).getFenceRef(LandingConfig.FENCE_BRANCH));
    }
}
