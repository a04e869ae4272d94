package io.mergeq.api.mapping;

import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueOptions;
import io.mergeq.config.LandingConfig;
import io.mergeq.core.model.AuthorRules;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSetting;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between a queue's state and its forms in the API. */
public final class QueueMapper {
    private QueueMapper() {}

    /** {@code repository} is the URL to show, and {@code hasProblem} says whether a health problem concerns this queue alone. */
    public static QueueDetail toDetail(QueueView queue, @Nullable String repository, boolean hasProblem) {
        QueueSettings settings = queue.getSettings();
        LandingPause pause = queue.getLandingPause();
        return new QueueDetail(
                queue.getName().value(),
                repository,
                settings.branch().isEmpty() ? null : settings.branch(),
                Objects.toString(settings.parent(), null),
                toOptions(settings),
                queue.countPendingAndHeldChanges(),
                queue.getFinalCount(FinalState.LANDED),
                queue.getFinalCount(FinalState.FAILED),
                queue.getFinalCount(FinalState.CANCELLED),
                queue.getLedger().countChargedSlots(),
                findOldestAcceptanceMs(queue),
                (pause != null && pause.freezeWindow() != null) ? true : null,
                listConditions(queue, hasProblem));
    }

    public static QueueOptions toOptions(QueueSettings settings) {
        QueueOverrides overrides = settings.overrides();
        AuthorRules authors = settings.authorRules();
        return new QueueOptions(
                settings.weight(),
                settings.maxSlots() == Integer.MAX_VALUE ? null : settings.maxSlots(),
                settings.maxGroupSize(),
                overrides.mergeMethod() == null ? null : LandingConfig.MergeMethod.parse(overrides.mergeMethod()),
                overrides.targetCommand(),
                overrides.buildCommand(),
                overrides.buildTimeoutMs(),
                authors.lowPriorityAuthors().isEmpty() ? null : authors.lowPriorityAuthors(),
                authors.maxPendingChanges(),
                PassMapper.toMode(overrides.passReuse()));
    }

    /** Returns {@code settings} with {@code options}, whose absent fields get their defaults. */
    public static QueueSettings replaceOptions(QueueSettings settings, QueueOptions options) {
        QueueSettings defaults = QueueSettings.INITIAL;
        return new QueueSettings(
                        "",
                        "",
                        Objects.requireNonNullElse(options.weight(), defaults.weight()),
                        Objects.requireNonNullElse(options.maxSlots(), defaults.maxSlots()),
                        Objects.requireNonNullElse(options.maxGroupSize(), defaults.maxGroupSize()))
                .withOverrides(new QueueOverrides(
                        Objects.toString(options.mergeMethod(), null),
                        options.targetCommand(),
                        options.buildCommand(),
                        options.buildTimeoutMs(),
                        PassMapper.fromMode(options.passReuse())))
                .withAuthorRules(new AuthorRules(
                        Objects.requireNonNullElse(options.lowPriorityAuthors(), List.of()),
                        options.maxPendingPerAuthor()))
                .withIdentityOf(settings);
    }

    /** Returns the settings that are neither present in {@code update} nor among {@code resetFields}. */
    public static List<QueueSetting> listUnnamedSettings(QueueOptions update, List<String> resetFields) {
        List<String> presentFields = update.listPresentFields();
        return QueueOptions.listFieldNames().stream()
                .filter(field -> !presentFields.contains(field) && !resetFields.contains(field))
                .map(field -> QueueSetting.valueOf(field.toUpperCase(Locale.ROOT)))
                .toList();
    }

    public static int countUnconfirmedChanges(QueueView queue) {
        return (int)
                streamHeldChanges(queue).filter(PendingChange::isUnconfirmed).count();
    }

    private static @Nullable Long findOldestAcceptanceMs(QueueView queue) {
        return Stream.concat(queue.getPendingChanges().stream(), streamHeldChanges(queue))
                .map(PendingChange::getAcceptedAtMs)
                .min(Long::compare)
                .orElse(null);
    }

    /** Unlike the list of the held changes, this needs no sorting. */
    private static Stream<PendingChange> streamHeldChanges(QueueView queue) {
        return queue.getMainline().countHeldChanges() == 0
                ? Stream.empty()
                : Stream.of(HoldReason.values()).flatMap(queue.getMainline()::streamHeldChanges);
    }

    private static List<QueueDetail.Condition> listConditions(QueueView queue, boolean hasProblem) {
        return Stream.of(QueueDetail.Condition.values())
                .filter(condition -> switch (condition) {
                    case PAUSED -> queue.getLandingPause() != null;
                    case UNCONFIRMED -> countUnconfirmedChanges(queue) > 0;
                    case MAINLINE_BROKEN -> queue.getMainline().getBreakage() != null;
                    case REMOTE_FAILING -> queue.getMainline().getRemoteError() != null;
                    case OUTAGE -> queue.getAttribution().getOutage() != null;
                    case PROBLEM -> hasProblem;
                })
                .toList();
    }
}
