package io.mergeq.api.events;

import io.mergeq.api.ApiJson;
import io.mergeq.core.ChangeId;
import io.mergeq.core.LandingIntent;
import io.mergeq.core.MainlineBreakage;
import io.mergeq.core.MainlineEvent;
import io.mergeq.core.MainlineUpdate;
import java.util.function.UnaryOperator;

/** The part of {@link LogEventMapper} for the events of a queue with a repository. */
final class MainlineEventMapper {
    private MainlineEventMapper() {}

    static LogEvent mapEvent(MainlineEvent event) {
        if (event instanceof MainlineEvent.MainlineUpdated updated) {
            MainlineUpdate update = updated.update();
            return new LogEvent.MainlineUpdated(
                    update.oldCommit(),
                    update.commit(),
                    update.rewritten(),
                    update.targets(),
                    update.landedChanges().stream()
                            .map(member -> member.change().value())
                            .toList());
        } else if (event instanceof MainlineEvent.MainlineBroken broken) {
            MainlineBreakage breakage = broken.breakage();
            return new LogEvent.MainlineBroken(
                    breakage.commit(), breakage.build().toString(), breakage.targets());
        } else if (event instanceof MainlineEvent.MainlineVerified verified) {
            return new LogEvent.MainlineVerified(verified.build().toString());
        } else if (event instanceof MainlineEvent.LandingBegun begun) {
            LandingIntent intent = begun.intent();
            return new LogEvent.LandingBegun(
                    intent.id(),
                    intent.getTipCommit(),
                    intent.getChanges().stream().map(ChangeId::value).toList());
        } else if (event instanceof MainlineEvent.LandingAbandoned abandoned) {
            return new LogEvent.LandingAbandoned(abandoned.intentId(), abandoned.reason());
        } else if (event instanceof MainlineEvent.BuildsInvalidated invalidated) {
            return new LogEvent.BuildsInvalidated(invalidated.change().value());
        } else if (event instanceof MainlineEvent.ChangeHeld held) {
            return new LogEvent.ChangeHeld(held.change().value(), ApiJson.formatEnum(held.reason()));
        } else if (event instanceof MainlineEvent.ChangeReleased released) {
            return new LogEvent.ChangeReleased(released.change().value(), released.targets());
        }
        throw new IllegalArgumentException("unsupported event " + event);
    }

    static LogEvent mapChangeIds(LogEvent event, UnaryOperator<String> mapper) {
        if (event instanceof LogEvent.MainlineUpdated updated) {
            return new LogEvent.MainlineUpdated(
                    updated.oldCommit(),
                    updated.commit(),
                    updated.rewritten(),
                    updated.targets(),
                    updated.landedChanges().stream().map(mapper).toList());
        } else if (event instanceof LogEvent.LandingBegun begun) {
            return new LogEvent.LandingBegun(
                    begun.intent(),
                    begun.commit(),
                    begun.changes().stream().map(mapper).toList());
        } else if (event instanceof LogEvent.BuildsInvalidated invalidated) {
            return new LogEvent.BuildsInvalidated(mapper.apply(invalidated.change()));
        } else if (event instanceof LogEvent.ChangeHeld held) {
            return new LogEvent.ChangeHeld(mapper.apply(held.change()), held.reason());
        } else if (event instanceof LogEvent.ChangeReleased released) {
            return new LogEvent.ChangeReleased(mapper.apply(released.change()), released.targets());
        }
        return event;
    }
}
