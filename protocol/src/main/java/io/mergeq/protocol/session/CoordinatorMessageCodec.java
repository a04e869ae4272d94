package io.mergeq.protocol.session;

import static io.mergeq.protocol.session.WorkerMessageCodec.decodeBuildIds;
import static io.mergeq.protocol.session.WorkerMessageCodec.encodeBuildIds;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildSource;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.SessionId;
import io.mergeq.protocol.storage.Mappers;
import io.mergeq.protocol.storage.TypesProto;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Converts a {@link CoordinatorMessage} to and from protobuf. */
public final class CoordinatorMessageCodec {
    private CoordinatorMessageCodec() {}

    public static SessionProto.CoordinatorMessage encodeMessage(CoordinatorMessage message) {
        SessionProto.CoordinatorMessage.Builder builder = SessionProto.CoordinatorMessage.newBuilder()
                .setSession(message.session().value());
        if (message instanceof CoordinatorMessage.GrantLease grant) {
            builder.getGrantLeaseBuilder()
                    .setHeartbeatSentAtMs(grant.heartbeatSentAtMs())
                    .setLeaseMs(grant.leaseMs())
                    .setLastBuildId(grant.lastBuildId())
                    .addAllRunningBuilds(encodeBuildIds(grant.runningBuilds()))
                    .addAllCancellingBuilds(encodeBuildIds(grant.cancellingBuilds()));
        } else if (message instanceof CoordinatorMessage.StartBuild start
                && start.request().needsQueueSupport()) {
            builder.setStartExtended(encodeRequest(start.request()));
        } else if (message instanceof CoordinatorMessage.StartBuild start
                && start.request().job() != null) {
            builder.setStartJob(encodeRequest(start.request()));
        } else if (message instanceof CoordinatorMessage.StartBuild start) {
            builder.setStartBuild(encodeRequest(start.request()));
        } else if (message instanceof CoordinatorMessage.CancelBuild cancel) {
            builder.getCancelBuildBuilder().setBuildId(cancel.build().value());
        } else if (message instanceof CoordinatorMessage.SessionEnded) {
            builder.setSessionEnded(SessionProto.CoordinatorMessage.SessionEnded.getDefaultInstance());
        }
        return builder.build();
    }

    /** Decodes {@code message}, and throws an unchecked exception if it is invalid. */
    public static CoordinatorMessage decodeMessage(SessionProto.CoordinatorMessage message) {
        SessionId session = new SessionId(message.getSession());
        return switch (message.getTypeCase()) {
            case GRANT_LEASE -> {
                SessionProto.CoordinatorMessage.GrantLease grant = message.getGrantLease();
                yield new CoordinatorMessage.GrantLease(
                        session,
                        grant.getHeartbeatSentAtMs(),
                        grant.getLeaseMs(),
                        grant.getLastBuildId(),
                        decodeBuildIds(grant.getRunningBuildsList()),
                        decodeBuildIds(grant.getCancellingBuildsList()));
            }
            case START_BUILD -> new CoordinatorMessage.StartBuild(session, decodeRequest(message.getStartBuild()));
            case START_JOB -> new CoordinatorMessage.StartBuild(session, decodeRequest(message.getStartJob()));
            case START_EXTENDED ->
                new CoordinatorMessage.StartBuild(session, decodeRequest(message.getStartExtended()));
            case CANCEL_BUILD ->
                new CoordinatorMessage.CancelBuild(
                        session, new BuildId(message.getCancelBuild().getBuildId()));
            case SESSION_ENDED -> new CoordinatorMessage.SessionEnded(session);
            case TYPE_NOT_SET ->
                throw new IllegalArgumentException("message of session " + session + " has no known type");
        };
    }

    private static SessionProto.BuildRequest encodeRequest(BuildRequest request) {
        SessionProto.BuildRequest.Builder builder = SessionProto.BuildRequest.newBuilder()
                .setId(request.id().value())
                .setKind(TypesProto.BuildKind.valueOf(request.kind().name()))
                .setOrdinal(request.ordinal())
                .addAllTargets(request.targets())
                .addAllChanges(encodeChanges(request.changes()))
                .addAllLandedReferrers(encodeChanges(request.landedReferrers()))
                .addAllCheckTargets(request.checkTargets())
                .addAllReusedTargets(request.reusedTargets())
                .addAllQuarantinedTests(request.quarantinedTests())
                .setReusedCommandDigest(request.reusedCommandDigest())
                .setForbidsJobRepair(request.forbidsJobRepair())
                .setFundedAtMs(request.fundedAtMs());
        request.quarantinedTargets()
                .forEach((test, targets) ->
                        builder.addQuarantinedTargetsBuilder().setTest(test).addAllTargets(targets));
        request.landedReferences().forEach(id -> builder.addLandedReferences(id.value()));
        for (BuildRequest.Member member : request.groupMembers()) {
            builder.addGroupMembersBuilder()
                    .setId(member.id().value())
                    .setOrdinal(member.ordinal())
                    .addAllTargets(member.targets());
        }
        if (!request.source().equals(BuildSource.DEFAULT)) {
            builder.setSource(encodeSource(request.source()));
        }
        if (request.job() != null) {
            builder.setJob(Mappers.REQUIRED_JOB.encodeValue(request.job()));
        }
        if (request.mainlineCommit() != null) {
            builder.setMainlineCommit(request.mainlineCommit());
        }
        return builder.build();
    }

    private static BuildRequest decodeRequest(SessionProto.BuildRequest message) {
        return new BuildRequest(
                new BuildId(message.getId()),
                BuildKind.valueOf(message.getKind().name()),
                message.getOrdinal(),
                message.getTargetsList(),
                decodeChanges(message.getChangesList()),
                message.getLandedReferencesList().stream().map(ChangeId::new).collect(Collectors.toSet()),
                message.hasMainlineCommit() ? message.getMainlineCommit() : null,
                decodeChanges(message.getLandedReferrersList()),
                message.getFundedAtMs(),
                message.hasJob() ? Mappers.REQUIRED_JOB.decodeMessage(message.getJob()) : null,
                message.getCheckTargetsList(),
                message.getGroupMembersList().stream()
                        .map(member -> new BuildRequest.Member(
                                new ChangeId(member.getId()), member.getOrdinal(), member.getTargetsList()))
                        .toList(),
                message.hasSource() ? decodeSource(message.getSource()) : BuildSource.DEFAULT,
                message.getReusedTargetsList(),
                message.getQuarantinedTestsList(),
                message.getQuarantinedTargetsList().stream()
                        .collect(Collectors.toMap(
                                SessionProto.BuildRequest.QuarantinedTargets::getTest,
                                entry -> List.copyOf(entry.getTargetsList()))),
                message.getReusedCommandDigest(),
                message.getForbidsJobRepair());
    }

    private static SessionProto.BuildRequest.Source encodeSource(BuildSource source) {
        SessionProto.BuildRequest.Source.Builder builder = SessionProto.BuildRequest.Source.newBuilder()
                .setQueue(source.queue().value())
                .setRepository(source.repository())
                .setBranch(source.branch())
                .setUrl(source.access().url())
                .setSharesWorkers(source.access().sharesWorkers())
                .addAllForbiddenRepositories(source.access().forbiddenRepositories())
                .addAllReadableRepositories(source.access().readableRepositories())
                .setPrimaryPath(source.access().primaryPath());
        Optional.ofNullable(source.command()).ifPresent(builder::setCommand);
        Optional.ofNullable(source.timeoutMs()).ifPresent(builder::setTimeoutMs);
        return builder.build();
    }

    private static BuildSource decodeSource(SessionProto.BuildRequest.Source message) {
        return new BuildSource(
                new QueueName(message.getQueue()),
                message.getRepository(),
                message.getBranch(),
                message.hasCommand() ? message.getCommand() : null,
                message.hasTimeoutMs() ? message.getTimeoutMs() : null,
                new BuildSource.Access(
                        message.getUrl(),
                        message.getSharesWorkers(),
                        message.getForbiddenRepositoriesList(),
                        message.getReadableRepositoriesList(),
                        message.getPrimaryPath()));
    }

    private static List<SessionProto.BuildRequest.TreeChange> encodeChanges(List<BuildRequest.TreeChange> changes) {
        return changes.stream()
                .map(change -> SessionProto.BuildRequest.TreeChange.newBuilder()
                        .setId(change.id().value())
                        .setPayload(Mappers.PAYLOAD.encodeValue(change.payload()))
                        .build())
                .toList();
    }

    private static List<BuildRequest.TreeChange> decodeChanges(List<SessionProto.BuildRequest.TreeChange> messages) {
        return messages.stream()
                .map(change -> new BuildRequest.TreeChange(
                        new ChangeId(change.getId()), Mappers.PAYLOAD.decodeMessage(change.getPayload())))
                .toList();
    }
}
