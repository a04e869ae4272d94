package io.mergeq.protocol.storage;

import io.mergeq.core.MainlineEvent;
import io.mergeq.core.MainlineEventVisitor;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.queue.ChangeId;
import java.util.List;

/** Converts mainline events to and from Protobuf messages. */
final class MainlineEventCodec {
    private MainlineEventCodec() {}

    static MainlineProto.MainlineEvent encodeEvent(MainlineEvent event) {
        var message = MainlineProto.MainlineEvent.newBuilder();
        event.accept(new Encoder(message));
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

    private record Encoder(MainlineProto.MainlineEvent.Builder message) implements MainlineEventVisitor {
        @Override
        public void visit(MainlineEvent.MainlineUpdated updated) {
            message.setMainlineUpdated(MainlineCodec.encodeUpdate(updated.update()));
        }

        @Override
        public void visit(MainlineEvent.MainlineBroken broken) {
            message.setMainlineBroken(MainlineCodec.encodeBreakage(broken.breakage()));
        }

        @Override
        public void visit(MainlineEvent.MainlineVerified verified) {
            message.setMainlineVerified(verified.build().value());
        }

        @Override
        public void visit(MainlineEvent.LandingBegun begun) {
            message.setLandingBegun(MainlineCodec.encodeIntent(begun.intent()));
        }

        @Override
        public void visit(MainlineEvent.LandingAbandoned abandoned) {
            message.getLandingAbandonedBuilder()
                    .setIntentId(abandoned.intentId())
                    .setReason(abandoned.reason());
        }

        @Override
        public void visit(MainlineEvent.BuildsInvalidated invalidated) {
            message.setBuildsInvalidated(invalidated.change().value());
        }

        @Override
        public void visit(MainlineEvent.ChangeHeld held) {
            message.getChangeHeldBuilder()
                    .setChange(held.change().value())
                    .setReason(EnumCodec.convertEnum(held.reason(), MainlineProto.HoldReason.class));
        }

        @Override
        public void visit(MainlineEvent.ChangeReleased released) {
            message.getChangeReleasedBuilder()
                    .setChange(released.change().value())
                    .setSequence(released.sequence())
                    .addAllTargets(released.targets());
        }
    }
}
