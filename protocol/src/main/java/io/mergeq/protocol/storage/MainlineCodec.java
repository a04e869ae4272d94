package io.mergeq.protocol.storage;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.mainline.MainlineRewrite;
import io.mergeq.core.mainline.MainlineSnapshot;
import io.mergeq.core.mainline.MainlineUpdate;
import io.mergeq.core.queue.ChangeId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Converts the values that mainline commands, events and snapshots share to and from Protobuf messages. */
final class MainlineCodec {
    private MainlineCodec() {}

    static MainlineProto.LandingIntent encodeIntent(LandingIntent intent) {
        return MainlineProto.LandingIntent.newBuilder()
                .setId(intent.id())
                .setBaseCommit(intent.baseCommit())
                .setExpectedFence(intent.expectedFence())
                .setCommitTimeS(intent.commitTimeS())
                .addAllMembers(encodeMembers(intent.members()))
                .build();
    }

    static LandingIntent decodeIntent(MainlineProto.LandingIntent message) {
        return new LandingIntent(
                message.getId(),
                message.getBaseCommit(),
                message.getExpectedFence(),
                message.getCommitTimeS(),
                decodeMembers(message.getMembersList()));
    }

    static MainlineProto.MainlineUpdate encodeUpdate(MainlineUpdate update) {
        var message = MainlineProto.MainlineUpdate.newBuilder()
                .setCommit(update.commit())
                .setRewritten(update.rewritten())
                .addAllTargets(update.targets())
                .setExtendsGraph(update.extendsGraph())
                .addAllLandedChanges(encodeMembers(update.landedChanges()))
                .addAllUnmergeableChanges(ChangeCodec.encodeIds(update.unmergeableChanges()));
        Optional.ofNullable(update.oldCommit()).ifPresent(message::setOldCommit);
        return message.build();
    }

    static MainlineUpdate decodeUpdate(MainlineProto.MainlineUpdate message) {
        return new MainlineUpdate(
                message.hasOldCommit() ? message.getOldCommit() : null,
                message.getCommit(),
                message.getRewritten(),
                message.getTargetsList(),
                message.getExtendsGraph(),
                decodeMembers(message.getLandedChangesList()),
                ChangeCodec.decodeIds(message.getUnmergeableChangesList()));
    }

    static MainlineProto.MainlineBreakage encodeBreakage(MainlineBreakage breakage) {
        return MainlineProto.MainlineBreakage.newBuilder()
                .setCommit(Objects.requireNonNullElse(breakage.commit(), ""))
                .setBuildId(breakage.build().value())
                .addAllTargets(breakage.targets())
                .build();
    }

    static MainlineBreakage decodeBreakage(MainlineProto.MainlineBreakage message) {
        return new MainlineBreakage(
                message.getCommit().isEmpty() ? null : message.getCommit(),
                new BuildId(message.getBuildId()),
                message.getTargetsList());
    }

    static MainlineProto.MainlineSnapshot encodeSnapshot(MainlineSnapshot snapshot) {
        var message = MainlineProto.MainlineSnapshot.newBuilder()
                .addAllUnverifiedTargets(snapshot.unverifiedTargets())
                .addAllCheckTargets(snapshot.checkTargets())
                .addAllPushedTargets(snapshot.pushedTargets())
                .addAllModifiedTargets(snapshot.modifiedTargets())
                .setFailedCheckCount(snapshot.failedCheckCount())
                .setFirstCandidateFixSequence(snapshot.firstCandidateFixSequence())
                .putAllMinAnalysisSequences(new TreeMap<>(snapshot.minAnalysisSequences()));
        Optional.ofNullable(snapshot.commit()).ifPresent(message::setCommit);
        Optional.ofNullable(snapshot.intent()).map(MainlineCodec::encodeIntent).ifPresent(message::setIntent);
        Optional.ofNullable(snapshot.breakage())
                .map(MainlineCodec::encodeBreakage)
                .ifPresent(message::setBreakage);
        Optional.ofNullable(snapshot.remoteError()).ifPresent(message::setRemoteError);
        MainlineRewrite rewrite = snapshot.lastRewrite();
        if (rewrite != null) {
            message.getLastRewriteBuilder()
                    .setOldCommit(rewrite.oldCommit())
                    .setCommit(rewrite.commit())
                    .setDetectedAtMs(rewrite.detectedAtMs());
        }
        return message.build();
    }

    static MainlineSnapshot decodeSnapshot(MainlineProto.MainlineSnapshot message) {
        var rewrite = message.getLastRewrite();
        return new MainlineSnapshot(
                message.hasCommit() ? message.getCommit() : null,
                message.hasIntent() ? decodeIntent(message.getIntent()) : null,
                message.hasBreakage() ? decodeBreakage(message.getBreakage()) : null,
                message.hasLastRewrite()
                        ? new MainlineRewrite(rewrite.getOldCommit(), rewrite.getCommit(), rewrite.getDetectedAtMs())
                        : null,
                message.hasRemoteError() ? message.getRemoteError() : null,
                List.copyOf(message.getUnverifiedTargetsList()),
                List.copyOf(message.getCheckTargetsList()),
                List.copyOf(message.getPushedTargetsList()),
                List.copyOf(message.getModifiedTargetsList()),
                message.getFailedCheckCount(),
                message.getFirstCandidateFixSequence(),
                Map.copyOf(message.getMinAnalysisSequencesMap()));
    }

    private static List<MainlineProto.LandingIntent.Member> encodeMembers(List<LandingIntent.Member> members) {
        return members.stream()
                .map(member -> MainlineProto.LandingIntent.Member.newBuilder()
                        .setChange(member.change().value())
                        .setCommit(member.commit())
                        .build())
                .toList();
    }

    private static List<LandingIntent.Member> decodeMembers(List<MainlineProto.LandingIntent.Member> messages) {
        return messages.stream()
                .map(message -> new LandingIntent.Member(new ChangeId(message.getChange()), message.getCommit()))
                .toList();
    }
}
