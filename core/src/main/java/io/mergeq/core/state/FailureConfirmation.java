package io.mergeq.core.state;

import io.mergeq.core.command.AttributionCommand;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the evidence says about the failures of one change, and what is still missing. It is valid until the next command. */
public interface FailureConfirmation {
    /** The workers on which another failure of {@code job} would confirm the verdict. */
    record ConfirmingWorkers(@Nullable String job, Predicate<String> workerNames) {}

    /** Returns whether the worker, the farm and the mainline are ruled out as the cause. */
    boolean isConfirmed();

    /** Returns whether the confirmed failure is a timeout that the mainline may have too, because only parts of the build have passed. */
    boolean mayBeSlowdown();

    /**
     * Returns whether the checks that cover the deferred failure are of no use, because no active worker can confirm it. Only the
     * job that failed last is confirmed, so this is false for any other {@code job}.
     */
    boolean lacksConfirmingWorker(@Nullable String job);

    /** Returns the workers that may run a confirming build, or null if the verdict waits for no such build now. */
    @Nullable
    ConfirmingWorkers findConfirmingWorkers();

    /** Returns the command that decides the deferred failure, or null while evidence is missing. */
    @Nullable
    AttributionCommand findDueCommand();

    /** Returns the command that holds the change instead, if {@link #mayBeSlowdown} is true. */
    AttributionCommand createSlowdownHold();
}
