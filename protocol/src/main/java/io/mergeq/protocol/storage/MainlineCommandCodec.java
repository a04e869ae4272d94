package io.mergeq.protocol.storage;

import io.mergeq.core.MainlineCommand;
import io.mergeq.core.MainlineCommandVisitor;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import java.util.Optional;

/** Converts mainline commands to and from Protobuf messages. */
final class MainlineCommandCodec {
    private MainlineCommandCodec() {}

    static MainlineProto.MainlineCommand encodeCommand(MainlineCommand command) {
        var message = MainlineProto.MainlineCommand.newBuilder();
        command.accept(new Encoder(message));
        return message.build();
    }

    static MainlineCommand decodeCommand(MainlineProto.MainlineCommand message) {
        return switch (message.getTypeCase()) {
            case UPDATE_MAINLINE -> {
                var update = message.getUpdateMainline();
                yield new MainlineCommand.UpdateMainline(
                        MainlineCodec.decodeUpdate(update.getUpdate()),
                        update.getExpectedSequence(),
                        update.getLandsWithoutBuild());
            }
            case BEGIN_LANDING ->
                new MainlineCommand.BeginLanding(MainlineCodec.decodeIntent(message.getBeginLanding()));
            case COMPLETE_LANDING -> new MainlineCommand.CompleteLanding(message.getCompleteLanding());
            case ABANDON_LANDING -> {
                var abandon = message.getAbandonLanding();
                yield new MainlineCommand.AbandonLanding(abandon.getIntentId(), abandon.getReason());
            }
            case REJECT_CHANGE -> {
                var reject = message.getRejectChange();
                yield new MainlineCommand.RejectChange(
                        new ChangeId(reject.getChange()),
                        reject.getMainlineCommit(),
                        EnumCodec.convertEnum(reject.getReason(), FailureReason.class),
                        reject.getMessage());
            }
            case SET_REMOTE_ERROR -> {
                var error = message.getSetRemoteError();
                yield new MainlineCommand.SetRemoteError(error.hasMessage() ? error.getMessage() : null);
            }
            case WIDEN_TARGETS -> {
                var widen = message.getWidenTargets();
                yield new MainlineCommand.WidenTargets(new ChangeId(widen.getChange()), widen.getMainlineCommit());
            }
            case RECHECK_MAINLINE -> new MainlineCommand.RecheckMainline();
            case TYPE_NOT_SET ->
                throw new StoredFormatException("mainline command has a type that this release does not support");
        };
    }

    private record Encoder(MainlineProto.MainlineCommand.Builder message)
            implements MainlineCommandVisitor<RuntimeException> {
        @Override
        public void visit(MainlineCommand.UpdateMainline update) {
            message.getUpdateMainlineBuilder()
                    .setUpdate(MainlineCodec.encodeUpdate(update.update()))
                    .setExpectedSequence(update.expectedSequence())
                    .setLandsWithoutBuild(update.landsWithoutBuild());
        }

        @Override
        public void visit(MainlineCommand.BeginLanding begin) {
            message.setBeginLanding(MainlineCodec.encodeIntent(begin.intent()));
        }

        @Override
        public void visit(MainlineCommand.CompleteLanding complete) {
            message.setCompleteLanding(complete.intentId());
        }

        @Override
        public void visit(MainlineCommand.AbandonLanding abandon) {
            message.getAbandonLandingBuilder().setIntentId(abandon.intentId()).setReason(abandon.reason());
        }

        @Override
        public void visit(MainlineCommand.RejectChange reject) {
            message.getRejectChangeBuilder()
                    .setChange(reject.change().value())
                    .setMainlineCommit(reject.mainlineCommit())
                    .setReason(EnumCodec.convertEnum(reject.reason(), TypesProto.Verdict.Failed.Reason.class))
                    .setMessage(reject.message());
        }

        @Override
        public void visit(MainlineCommand.WidenTargets widen) {
            message.getWidenTargetsBuilder()
                    .setChange(widen.change().value())
                    .setMainlineCommit(widen.mainlineCommit());
        }

        @Override
        public void visit(MainlineCommand.SetRemoteError error) {
            var remoteError = message.getSetRemoteErrorBuilder();
            Optional.ofNullable(error.message()).ifPresent(remoteError::setMessage);
        }

        @Override
        public void visit(MainlineCommand.RecheckMainline unused) {
            message.setRecheckMainline(MainlineProto.MainlineCommand.RecheckMainline.getDefaultInstance());
        }
    }
}
