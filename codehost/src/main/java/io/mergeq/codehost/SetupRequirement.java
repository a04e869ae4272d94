package io.mergeq.codehost;

import java.util.List;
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
 */
public record SetupRequirement(
        String description, BooleanSupplier check, @Nullable Supplier<List<SetupChange>> repair) {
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

    /** Returns one unsatisfied requirement for each of {@code unsupportedRules}. */
    public static Stream<SetupRequirement> requireRemoval(List<String> unsupportedRules) {
        return unsupportedRules.stream()
                .map(rule -> new SetupRequirement("no rule that mergeq cannot apply: " + rule, () -> false, null));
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
