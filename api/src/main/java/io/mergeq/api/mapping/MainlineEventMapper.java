package io.mergeq.api.mapping;

import io.mergeq.api.ApiJson;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.event.MainlineEventVisitor;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.MainlineUpdate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of {@link LogEventMapper} for the events of a queue with a repository. */
final class MainlineEventMapper implements MainlineEventVisitor {
    private @Nullable LogEvent result;

    private MainlineEventMapper() {}

    static LogEvent mapEvent(MainlineEvent event) {
        MainlineEventMapper mapper = new MainlineEventMapper();
        event.accept(mapper);
        return Objects.requireNonNull(mapper.result);
    }

    @Override
    public void visit(MainlineEvent.MainlineUpdated updated) {
        MainlineUpdate update = updated.update();
        result = new LogEvent.MainlineUpdated(
                update.oldCommit(),
                update.commit(),
                update.rewritten(),
                update.targets(),
                update.landedChanges().stream()
                        .map(member -> member.change().value())
                        .toList());
    }

    @Override
    public void visit(MainlineEvent.MainlineBroken broken) {
        MainlineBreakage breakage = broken.breakage();
        result = new LogEvent.MainlineBroken(breakage.commit(), breakage.build().toString(), breakage.targets());
    }

    @Override
    public void visit(MainlineEvent.MainlineVerified verified) {
        result = new LogEvent.MainlineVerified(verified.build().toString(), null);
    }

    @Override
    public void visit(MainlineEvent.MainlineRecovered recovered) {
        result = new LogEvent.MainlineVerified(recovered.build().toString(), true);
    }

    @Override
    public void visit(MainlineEvent.LandingBegun begun) {
        LandingIntent intent = begun.intent();
        result = new LogEvent.LandingBegun(
                intent.id(),
                intent.getTipCommit(),
                intent.getChanges().stream().map(ChangeId::value).toList());
    }

    @Override
    public void visit(MainlineEvent.LandingAbandoned abandoned) {
        result = new LogEvent.LandingAbandoned(abandoned.intentId(), abandoned.reason());
    }

    @Override
    public void visit(MainlineEvent.CiOutageChanged changed) {
        result = new LogEvent.CiOutageChanged(changed.hasOutage());
    }

    @Override
    public void visit(MainlineEvent.BuildsInvalidated invalidated) {
        result = new LogEvent.BuildsInvalidated(invalidated.change().value());
    }

    @Override
    public void visit(MainlineEvent.ChangeSeparated separated) {
        result = new LogEvent.ChangeSeparated(separated.change().value(), separated.reason());
    }

    @Override
    public void visit(MainlineEvent.ChangeHeld held) {
        result = new LogEvent.ChangeHeld(held.change().value(), ApiJson.formatEnum(held.reason()));
    }

    @Override
    public void visit(MainlineEvent.ChangeReleased released) {
        result = new LogEvent.ChangeReleased(released.change().value(), released.targets());
    }
}
