package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.state.ControlRequests;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControlRequestTest {
    private static final Control PAUSE = new Control.PauseLanding("incident", "ada");
    private static final Control RESUME = new Control.ResumeLanding("ada");

    private QueueStateMachine queue = new QueueStateMachine(new InMemoryChangeHistory());

    @ParameterizedTest
    @CsvSource({"3,", "4, STALE_CONTROL"})
    void repeatedRequestDoesNotUndoALaterOne(int rulesVersion, Rejection.Reason expectedReason) {
        queue = new QueueStateMachine(new InMemoryChangeHistory(), rulesVersion);
        applyControl(PAUSE, 0);
        applyControl(RESUME, 1);
        queue = QueueStateMachine.restoreSnapshot(queue.createSnapshot(), new InMemoryChangeHistory());

        Transition retry = applyControl(PAUSE, 0);

        assertThat(retry.rejection() == null ? null : retry.rejection().reason())
                .isEqualTo(expectedReason);
        assertThat(retry.events()).isEmpty();
        assertThat(queue.getView().getLandingPause()).isNull();
    }

    @Test
    void delayedRequestIsRejectedOnlyAfterAnotherForTheSameSetting() {
        applyControl(RESUME, 0);

        assertStale(applyControl(PAUSE, 0));
        assertThat(applyControl(new Control.SetBudget(5, "bo"), 0).rejection()).isNull();
        assertStale(applyControl(new Control.SetBudget(9, "ada"), 1));
        assertThat(queue.getView().getLandingPause()).isNull();
        assertThat(queue.getView().getLedger().getBudget()).isEqualTo(5);
    }

    @Test
    void rejectsVersionsOutsideTheRetainedRange() {
        for (int version = 0; version <= ControlRequests.MAX_REQUEST_COUNT; version++) {
            applyControl(new Control.SetBudget(version, "ada"), version);
        }

        assertStale(applyControl(PAUSE, 0));
        assertStale(applyControl(PAUSE, ControlRequests.MAX_REQUEST_COUNT + 2));
        assertThat(applyControl(PAUSE, 1).rejection()).isNull();
    }

    private Transition applyControl(Control control, long observedVersion) {
        return queue.applyCommand(0, new Command.ApplyControl(control, observedVersion));
    }

    private static void assertStale(Transition transition) {
        assertThat(transition.rejection()).extracting(Rejection::reason).isEqualTo(Rejection.Reason.STALE_CONTROL);
    }
}
