package io.mergeq.codehost;

import com.google.common.collect.Lists;
import io.mergeq.config.LandingConfig;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A setting of the repository that the queue needs.
 *
 * @param description the expected state, worded so that an administrator can establish it
 * @param repair establishes that state, and returns what it modified; null if only a person can
 * @param locksBranch whether the repair takes the right to update a branch from users
 */
public record SetupRequirement(
        String description, BooleanSupplier check, @Nullable Supplier<List<SetupChange>> repair, boolean locksBranch) {
    public SetupRequirement(String description, BooleanSupplier check, @Nullable Supplier<List<SetupChange>> repair) {
        this(description, check, repair, false);
    }

    /** Git cannot have a branch with this name beside {@link LandingConfig#FENCE_BRANCH}. */
    public static final String FENCE_DIRECTORY =
            LandingConfig.FENCE_BRANCH.substring(0, LandingConfig.FENCE_BRANCH.indexOf('/'));

    /** What {@link #evaluate} found. */
    public enum State {
        OK,
        /** It was missing, and has been repaired. */
        CONFIGURED,
        MISSING,
        /** The host did not answer the check. */
        UNKNOWN
    }

    /** The state of a requirement, and the error of a failed check or repair. */
    public record Result(
            String requirement, State state, @Nullable String error) {
        public boolean isSatisfied() {
            return state == State.OK || state == State.CONFIGURED;
        }
    }

    /** Like {@link #requireRemoval(List)}, for the rules of {@code branch}. */
    public static Stream<SetupRequirement> requireRemoval(QueueBranch branch, List<String> unsupportedRules) {
        return requireRemoval(Lists.transform(
                unsupportedRules, rule -> branch.name().isEmpty() ? rule : rule + " (branch " + branch.name() + ")"));
    }

    /** Returns one unsatisfied requirement for each of {@code unsupportedRules}. */
    public static Stream<SetupRequirement> requireRemoval(List<String> unsupportedRules) {
        return unsupportedRules.stream()
                .map(rule -> new SetupRequirement("no rule that mergeq cannot apply: " + rule, () -> false, null));
    }

    /** Requires that git can create the fence. {@code conflictCheck} says whether a branch has one of the names that prevent it. */
    public static SetupRequirement requireFenceName(BooleanSupplier conflictCheck) {
        return new SetupRequirement(
                "no branch is named " + FENCE_DIRECTORY + " or starts with " + LandingConfig.FENCE_BRANCH
                        + "/, which would prevent the branch " + LandingConfig.FENCE_BRANCH,
                () -> !conflictCheck.getAsBoolean(),
                null);
    }

    /** Evaluates {@code requirements}. A branch is locked last, in their order, and only while all others are satisfied. */
    public static List<Result> evaluateAll(
            List<SetupRequirement> requirements, boolean repairs, Consumer<SetupChange> recorder) {
        Map<SetupRequirement, Result> results = new HashMap<>();
        for (SetupRequirement requirement : requirements.stream()
                .sorted(Comparator.comparing(SetupRequirement::locksBranch))
                .toList()) {
            boolean permitted =
                    !requirement.locksBranch() || results.values().stream().allMatch(Result::isSatisfied);
            results.put(requirement, requirement.evaluate(repairs && permitted, recorder));
        }
        return requirements.stream().map(results::get).toList();
    }

    /** Checks the requirement, and if {@code repairs} is set, repairs it where possible and tells {@code recorder} how. */
    public Result evaluate(boolean repairs, Consumer<SetupChange> recorder) {
        State state = State.UNKNOWN;
        try {
            state = check.getAsBoolean() ? State.OK : State.MISSING;
            if (state == State.MISSING && repairs && repair != null) {
                repair.get().forEach(recorder);
                state = check.getAsBoolean() ? State.CONFIGURED : State.MISSING;
            }
            return new Result(description, state, null);
        } catch (CodeHostException e) {
            return new Result(description, state, e.getMessage());
        }
    }
}
