package io.mergeq.protocol.storage;

import io.mergeq.core.BuildId;
import io.mergeq.core.ChangeId;
import io.mergeq.core.HoldReason;
import io.mergeq.core.MainlineEvent;
import java.util.List;

/** Converts mainline events to and from Protobuf messages. */
final class MainlineEventCodec {
    private MainlineEventCodec() {}

    static MainlineProto.MainlineEvent encodeEvent(MainlineEvent event) {
        var message = MainlineProto.MainlineEvent.newBuilder();
        if (event instanceof MainlineEvent.MainlineUpdated updated) {
            message.setMainlineUpdated(MainlineCodec.encodeUpdate(updated.update()));
        } else if (event instanceof MainlineEvent.MainlineBroken broken) {
            message.setMainlineBroken(MainlineCodec.encodeBreakage(broken.breakage()));
        } else if (event instanceof MainlineEvent.MainlineVerified verified) {
            message.setMainlineVerified(verified.build().value());
        } else if (event instanceof MainlineEvent.LandingBegun begun) {
            message.setLandingBegun(MainlineCodec.encodeIntent(begun.intent()));
        } else if (event instanceof MainlineEvent.LandingAbandoned abandoned) {
            message.getLandingAbandonedBuilder()
                    .setIntentId(abandoned.intentId())
                    .setReason(abandoned.reason());
        } else if (event instanceof MainlineEvent.BuildsInvalidated invalidated) {
            message.setBuildsInvalidated(invalidated.change().value());
        } else if (event instanceof MainlineEvent.ChangeHeld held) {
            message.getChangeHeldBuilder()
                    .setChange(held.change().value())
                    .setReason(EnumCodec.convertEnum(held.reason(), MainlineProto.HoldReason.class));
        } else if (event instanceof MainlineEvent.ChangeReleased released) {
            message.getChangeReleasedBuilder()
                    .setChange(released.change().value())
                    .setSequence(released.sequence())
                    .addAllTargets(released.targets());
        } else {
            throw new IllegalArgumentException("unsupported event " + event);
        }
        return message.build();
    }

    static MainlineEvent decodeEvent(MainlineProto.MainlineEvent message) {
        return switch (message.getTypeCase()) {
            case MAINLINE_UPDATED ->
                new MainlineEvent.MainlineUpdated(MainlineCodec.decodeUpdate(message.getMainlineUpdated()));
            case MAINLINE_BROKEN ->
                new MainlineEvent.MainlineBroken(MainlineCodec.decodeBreakage(message.getMainlineBroken()));
            case MAINLINE_VERIFIED -> new MainlineEvent.MainlineVerified(new BuildId(message.getMainlineVerified()));
            case LANDING_BEGUN -> new MainlineEvent.LandingBegun(MainlineCodec.decodeIntent(message.getLandingBegun()));
            case LANDING_ABANDONED -> {
                var abandoned = message.getLandingAbandoned();
                yield new MainlineEvent.LandingAbandoned(abandoned.getIntentId(), abandoned.getReason());
            }
            case BUILDS_INVALIDATED ->
                new MainlineEvent.BuildsInvalidated(new ChangeId(message.getBuildsInvalidated()));
            case CHANGE_HELD -> {
                var held = message.getChangeHeld();
                yield new MainlineEvent.ChangeHeld(
                        new ChangeId(held.getChange()), EnumCodec.convertEnum(held.getReason(), HoldReason.class));
            }
            case CHANGE_RELEASED -> {
                var released = message.getChangeReleased();
                yield new MainlineEvent.ChangeReleased(
                        new ChangeId(released.getChange()),
                        released.getSequence(),
                        List.copyOf(released.getTargetsList()));
            }
            case TYPE_NOT_SET ->
                throw new StoredFormatException("mainline event has a type that this release does not support");
        };
    }
}
