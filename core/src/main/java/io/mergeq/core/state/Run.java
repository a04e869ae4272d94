package io.mergeq.core.state;

import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.CiStart;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.JobClaim;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.model.WorkerSession;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A live view of one execution for a {@link Build}: of one required job, or of the worker's own command. Only a run holds a slot.
 * A run can outlast its build, if another job has decided the result. Only the state machine mutates it.
 */
public final class Run {
    private final SlotLedger ledger;
    private RunRecord record;

    /** Creates a run of the queue that owns {@code ledger}. */
    Run(SlotLedger ledger, RunRecord record) {
        this.ledger = ledger;
        this.record = record;
    }

    public BuildId getId() {
        return record.spec().id();
    }

    public RunSpec getSpec() {
        return record.spec();
    }

    public RunRecord getRecord() {
        return record;
    }

    /** Returns whether the run holds its slot and has no cancel request. */
    public boolean isRunning() {
        return record.state() == BuildState.RUNNING;
    }

    /** Returns whether this is the run of a required job. */
    public boolean hasJob() {
        return record.spec().job() != null;
    }

    /** Returns the run's build, unless that has finished. */
    public @Nullable Build findBuild() {
        return ledger.findChargedBuild(record.spec().build());
    }

    /** Returns the account of the run's queue. */
    public SlotLedger getLedger() {
        return ledger;
    }

    void recordCancelRequest(CancelReason reason) {
        record = new RunRecord(
                record.spec(),
                reason,
                record.completion(),
                record.url(),
                record.ciBranch(),
                record.ciStart(),
                record.ciCheckStates(),
                record.uploadedFailures());
    }

    @Internal
    public void recordCompletion(BuildCompletion completion) {
        record = new RunRecord(
                record.spec(),
                record.cancelReason(),
                completion,
                record.url(),
                record.ciBranch(),
                record.ciStart(),
                record.ciCheckStates(),
                record.uploadedFailures());
    }

    @Internal
    public void recordCiBranch(CiBranch branch) {
        record = new RunRecord(
                record.spec(),
                record.cancelReason(),
                record.completion(),
                record.url(),
                branch,
                record.ciStart(),
                record.ciCheckStates(),
                record.uploadedFailures());
    }

    /** Records the page and the checks of this run on the team's CI, and {@code start} if it counts more attempts than the recorded one. */
    @Internal
    public void recordCiStart(CiStart start, @Nullable String url, List<String> checkStates) {
        CiStart previous = record.ciStart();
        record = new RunRecord(
                record.spec(),
                record.cancelReason(),
                record.completion(),
                url,
                record.ciBranch(),
                start.attemptCount() > (previous == null ? 0 : previous.attemptCount()) ? start : previous,
                checkStates,
                record.uploadedFailures());
    }

    @Internal
    public void addUploadedFailures(List<FailedTest> tests) {
        record = new RunRecord(
                record.spec(),
                record.cancelReason(),
                record.completion(),
                record.url(),
                record.ciBranch(),
                record.ciStart(),
                record.ciCheckStates(),
                TestResults.limitFailedTests(Stream.concat(record.uploadedFailures().stream(), tests.stream())
                        .toList()));
    }

    /** Records the page of the CI job that has claimed {@code session}, which holds this run. */
    @Internal
    public void recordClaim(WorkerSession session) {
        JobClaim claim = session.claim();
        if (claim != null) {
            record = new RunRecord(record.spec(), record.cancelReason(), record.completion(), claim.url());
            if (!hasJob()) {
                Objects.requireNonNull(findBuild()).recordExecutor(record);
            }
        }
    }
}
