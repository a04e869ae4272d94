package io.mergeq.api.mapping;

import io.mergeq.api.ControlEndpoint.FreezeWindowRequest;
import io.mergeq.api.FreezeWindowDetail;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.TimeText;
import io.mergeq.core.model.FreezeCalendar;
import io.mergeq.core.model.FreezeWindow;
import io.mergeq.core.model.Freezes;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.ZoneOffsets;
import io.mergeq.core.state.QueueView;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between freeze windows and pauses, and their forms in the API. */
public final class FreezeMapper {
    // The range is fixed, so that the attempts of a request give equal commands.
    private static final Instant FIRST_OFFSET_TIME = Instant.parse("2025-01-01T00:00:00Z");
    private static final Instant LAST_OFFSET_TIME = Instant.parse("2100-01-01T00:00:00Z");

    private FreezeMapper() {}

    public static FreezeWindow toWindow(FreezeWindowRequest request) {
        return new FreezeWindow(
                request.name(),
                new ScheduleText(request.from(), request.to()).parseSchedule(),
                readOffsets(TimeText.parseZone(request.zone())),
                Objects.requireNonNullElse(request.reason(), ""),
                Boolean.TRUE.equals(request.allowUrgent()));
    }

    /** Returns the offsets of {@code zone} in the time zone data of this JDK. */
    public static ZoneOffsets readOffsets(ZoneId zone) {
        ZoneRules rules = zone.getRules();
        return new ZoneOffsets(
                zone.getId(),
                ZoneRulesProvider.getVersions(zone.getId()).lastKey(),
                rules.getOffset(FIRST_OFFSET_TIME).getTotalSeconds() * 1000,
                Stream.iterate(
                                rules.nextTransition(FIRST_OFFSET_TIME),
                                next -> next != null && next.getInstant().isBefore(LAST_OFFSET_TIME),
                                previous -> rules.nextTransition(previous.getInstant()))
                        .map(transition -> new ZoneOffsets.Transition(
                                transition.getInstant().toEpochMilli(),
                                transition.getOffsetAfter().getTotalSeconds() * 1000))
                        .toList());
    }

    /** Returns null if {@code queue} has no window. */
    public static @Nullable List<FreezeWindowDetail> listWindows(QueueView queue) {
        FreezeCalendar calendar = queue.getFreezeCalendar();
        return calendar.windows().isEmpty()
                ? null
                : calendar.windows().stream()
                        .map(window -> toDetail(window, calendar, queue))
                        .toList();
    }

    /** Returns the effective pause of {@code queue}, with the time at which it next lets an urgent or an ordinary change land. */
    public static QueueSummary.@Nullable Pause findPause(QueueView queue, boolean isUrgent) {
        LandingPause pause = queue.getLandingPause();
        return pause == null ? null : toPause(pause, queue, isUrgent);
    }

    /** Returns the strictest manual pause of {@code queue}, if its effective pause is a freeze. */
    public static QueueSummary.@Nullable Pause findManualPause(QueueView queue) {
        LandingPause effective = queue.getLandingPause();
        return effective == null || effective.freezeWindow() == null
                ? null
                : queue.getControls()
                        .pauses()
                        .streamManualPauses()
                        .min(LandingPause.STRICTEST_FIRST)
                        .map(pause -> toPause(pause, queue, /* isUrgent= */ false))
                        .orElse(null);
    }

    private static QueueSummary.Pause toPause(LandingPause pause, QueueView queue, boolean isUrgent) {
        return new QueueSummary.Pause(
                pause.actor(),
                pause.reason(),
                pause.pausedAtMs(),
                pause.allowUrgent(),
                pause.untilMs(),
                queue.getLandingSchedule().findOpenTimeMs(queue.getTimeMs(), isUrgent),
                pause.freezeWindow(),
                queue.getFreezeCalendar().windows().stream()
                        .filter(window -> window.name().equals(pause.freezeWindow()))
                        .map(window -> window.zone().id())
                        .findFirst()
                        .orElse(null));
    }

    private static FreezeWindowDetail toDetail(FreezeWindow window, FreezeCalendar calendar, QueueView queue) {
        ScheduleText text = ScheduleText.fromSchedule(window.schedule());
        LandingPause next = calendar.findNextPause(window, queue.getTimeMs());
        return new FreezeWindowDetail(
                window.name(),
                text.from(),
                text.to(),
                window.zone().id(),
                window.reason(),
                window.allowUrgent(),
                queue.getControls().freezes().hasWindow(window.name())
                        ? null
                        : String.valueOf(queue.getSettings().parent()),
                next.hasTakenEffect(queue.getTimeMs()),
                next.pausedAtMs(),
                next.getEndMs(),
                calendar.lifts().stream()
                        .filter(lift -> lift.window().equals(window.name()) && lift.untilMs() > queue.getTimeMs())
                        .map(Freezes.Lift::untilMs)
                        .findFirst()
                        .orElse(null));
    }
}
