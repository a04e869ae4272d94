package io.mergeq.core.managers;

import static io.mergeq.core.command.CommandRejectedException.requireCondition;
import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.FreezeCalendar;
import io.mergeq.core.model.FreezeWindow;
import io.mergeq.core.model.Freezes;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.LandingPauses;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends the pauses of one queue. The last pause or resume event of the queue always states its effective pause.
 *
 * <p>A freeze starts with the cluster's time alone, because {@link QueueState#getLandingPause} evaluates a window whose update is due. A
 * pause ends only with a command, so that its event precedes the landings.
 */
final class PauseManager {
    private final QueueState state;
    private final VerdictManager verdicts;

    PauseManager(QueueState state, VerdictManager verdicts) {
        this.state = state;
        this.verdicts = verdicts;
    }

    void pauseLanding(Control.PauseLanding command) throws CommandRejectedException {
        LandingPauses pauses = state.controls.pauses();
        LandingPause pause = createPause(command, state.getTimeMs());
        requireReplaceable(state, command.allQueues() ? pauses.allQueues() : pauses.own(), pause);
        setPauses(command.allQueues() ? pauses.withAllQueues(pause) : pauses.withOwn(pause));
    }

    static void requireReplaceable(QueueState state, @Nullable LandingPause replaced, LandingPause pause)
            throws CommandRejectedException {
        requireCondition(
                pause.getEndMs() > state.getTimeMs(),
                INVALID_ARGUMENT,
                () -> "until_ms must be after the cluster's time " + state.getTimeMs() + ", got " + pause.untilMs());
        if (replaced != null && !replaced.actor().equals(pause.actor()) && replaced.getEndMs() > pause.getEndMs()) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT,
                    "the end time would shorten the pause of queue " + state.getName() + " by " + replaced.actor()
                            + " (" + replaced.reason() + "); to replace that pause, first pause without an end time");
        }
    }

    /** A freeze stays in effect, because the end of an incident says nothing about it. */
    void resumeLanding(Control.ResumeLanding command) {
        LandingPauses pauses = state.controls.pauses();
        setPauses(command.allQueues() ? pauses.withAllQueues(null) : LandingPauses.NONE.withFreeze(pauses.freeze()));
    }

    void setWindow(Control.SetFreezeWindow command) throws CommandRejectedException {
        FreezeWindow window = command.window();
        String inheritedName = state.getInheritedWindowName(window.name());
        List<FreezeWindow> others = listOtherWindows(window.name());
        requireCondition(
                window.schedule().isValid(), INVALID_ARGUMENT, () -> "schedule is invalid: " + window.schedule());
        requireCondition(
                others.size() < Freezes.MAX_WINDOW_COUNT,
                INVALID_ARGUMENT,
                () -> "a queue may have " + Freezes.MAX_WINDOW_COUNT + " freeze windows; remove another one first");
        setFreezes(state.controls
                .freezes()
                .withWindows(Stream.concat(others.stream(), Stream.of(window))
                        .sorted(Comparator.comparing(FreezeWindow::name))
                        .toList()));
        renameLift(inheritedName, state.getInheritedWindowName(window.name()));
        if (endsLifts(command)) {
            endLift(window.name());
        }
    }

    void removeWindow(String name) throws CommandRejectedException {
        requireCondition(
                state.controls.freezes().hasWindow(name),
                INVALID_ARGUMENT,
                () -> state.getFreezeCalendar().windows().stream()
                                .anyMatch(window -> window.name().equals(name))
                        ? "freeze window " + name + " belongs to queue "
                                + state.getSettings().parent()
                        : "queue " + state.getName() + " has no freeze window " + name);
        String inheritedName = state.getInheritedWindowName(name);
        setFreezes(state.controls.freezes().withWindows(listOtherWindows(name)));
        endLift(name);
        renameLift(inheritedName, name);
    }

    void liftFreeze(boolean onlyUrgent) throws CommandRejectedException {
        List<Freezes.Lift> lifts = state.getFreezeCalendar().createLifts(state.getTimeMs(), onlyUrgent);
        requireCondition(
                !lifts.isEmpty(), INVALID_ARGUMENT, () -> "queue " + state.getName() + " is in no freeze window");
        setLifts(lifts);
    }

    /** Follows {@code command}, which has taken effect in the queue's pattern. */
    void inheritWindow(Control.SetFreezeWindow command) {
        if (endsLifts(command)) {
            endLift(state.getInheritedWindowName(command.window().name()));
        }
    }

    private boolean endsLifts(Control.SetFreezeWindow command) {
        return !command.actor().equals(LandingPause.SCHEDULE_ACTOR)
                || !state.getRules().orderRules().keepsLiftsAtZoneUpdate();
    }

    private void renameLift(String oldName, String newName) {
        setLifts(state.controls.freezes().lifts().stream()
                .map(lift -> lift.window().equals(oldName) ? lift.withWindow(newName) : lift)
                .toList());
    }

    private void endLift(String window) {
        setLifts(state.controls.freezes().lifts().stream()
                .filter(lift -> !lift.window().equals(window))
                .toList());
    }

    /** Adopts the lifts of the queue's pattern. They do not apply to the queue's own windows, as a resume of the pattern leaves its own pause. */
    void inheritLifts(List<Freezes.Lift> patternLifts) {
        Freezes freezes = state.controls.freezes();
        setLifts(Stream.concat(
                        freezes.lifts().stream().filter(lift -> freezes.hasWindow(lift.window())),
                        patternLifts.stream()
                                .map(lift -> lift.withWindow(state.getInheritedWindowName(lift.window())))
                                .filter(lift -> !freezes.hasWindow(lift.window())))
                .toList());
    }

    /** Earlier rules dropped those of {@code patternLifts} whose windows an own window hid. */
    void addLiftsOfRevealedWindows(List<Freezes.Lift> patternLifts) {
        Freezes freezes = state.controls.freezes();
        setLifts(Stream.concat(
                        freezes.lifts().stream(),
                        patternLifts.stream()
                                .filter(lift -> freezes.hasWindow(lift.window()))
                                .map(lift -> lift.withWindow(state.getInheritedWindowName(lift.window()))))
                .toList());
    }

    private void setLifts(List<Freezes.Lift> lifts) {
        setFreezes(state.controls.freezes().withLifts(lifts));
    }

    /** Follows the event of {@code control} with that of the effective pause, if another scope or a window determines it. */
    void completeControl(Control control) {
        LandingPause effective = findStoredPause();
        if (control instanceof Control.FreezeControl) {
            updateSchedule();
        } else if (control instanceof Control.PauseLanding pause
                ? !createPause(pause, state.getTimeMs()).equals(effective)
                : control instanceof Control.ResumeLanding && effective != null) {
            emitEffectivePause(control.actor());
        }
    }

    void advanceTime() {
        if (state.controls.isPauseUpdateDue(state.getTimeMs())) {
            updateSchedule();
        }
    }

    /** Ends the pauses that have reached their end time, and stores the pause that the windows cause now. */
    void updateSchedule() {
        long timeMs = state.getTimeMs();
        FreezeCalendar calendar = state.getFreezeCalendar();
        setFreezes(state.controls.freezes().withNextUpdateMs(calendar.findNextUpdateMs(timeMs)));
        replacePauses(
                state.controls.pauses().withoutExpired(timeMs).withFreeze(calendar.findPause(timeMs)),
                LandingPause.SCHEDULE_ACTOR);
    }

    /** Emits an event only if the effective pause changes. */
    void replacePauses(LandingPauses pauses, String resumingActor) {
        LandingPause previous = findStoredPause();
        setPauses(pauses);
        if (!Objects.equals(previous, findStoredPause())) {
            emitEffectivePause(resumingActor);
        }
    }

    private List<FreezeWindow> listOtherWindows(String name) {
        return state.controls.freezes().windows().stream()
                .filter(window -> !window.name().equals(name))
                .toList();
    }

    private @Nullable LandingPause findStoredPause() {
        return state.controls.pauses().findEffectivePause();
    }

    private void emitEffectivePause(String resumingActor) {
        LandingPause pause = findStoredPause();
        state.events.add(new QueueEvent.ControlApplied(
                pause == null
                        ? new Control.ResumeLanding(resumingActor)
                        : new Control.PauseLanding(
                                pause.reason(), pause.actor(), pause.allowUrgent(), false, pause.untilMs())));
    }

    static LandingPause createPause(Control.PauseLanding command, long timeMs) {
        return new LandingPause(
                command.actor(), command.reason(), timeMs, command.allowUrgent(), command.untilMs(), null);
    }

    private void setFreezes(Freezes freezes) {
        state.controls = state.controls.withFreezes(freezes);
    }

    private void setPauses(LandingPauses pauses) {
        state.controls = state.controls.withPauses(pauses);
        if (state.getLandingPause() == null) {
            state.graph.getChanges().forEach(verdicts::scheduleEvaluation);
        } else {
            state.graph.orderStale = true;
            state.graph.getChanges().stream()
                    .filter(PendingChange::isPrioritized)
                    .forEach(verdicts::scheduleEvaluation);
        }
    }
}
