package io.mergeq.protocol.session;

import com.google.common.base.Enums;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.protocol.storage.Mappers;
import java.util.List;

/** Converts a {@link WorkerMessage} to and from protobuf. */
public final class WorkerMessageCodec {
    private WorkerMessageCodec() {}

    public static SessionProto.WorkerMessage encodeMessage(WorkerMessage message) {
        SessionProto.WorkerMessage.Builder builder = SessionProto.WorkerMessage.newBuilder()
                .setSession(message.session().value());
        if (message instanceof WorkerMessage.Heartbeat heartbeat) {
            builder.getHeartbeatBuilder()
                    .setWorkerName(heartbeat.workerName())
                    .setSlotCount(heartbeat.slotCount())
                    .setOpening(heartbeat.opening())
                    .addAllLabels(heartbeat.labels())
                    .setSupportsQueues(!heartbeat.limits().lacksQueueSupport())
                    .addAllUnreachableRepositories(heartbeat.limits().unreachableRepositories())
                    .setSentAtMs(heartbeat.sentAtMs())
                    .addAllKnownBuilds(encodeBuildIds(heartbeat.knownBuilds()));
            for (WorkerProblem problem : heartbeat.problems()) {
                builder.getHeartbeatBuilder()
                        .addProblemsBuilder()
                        .setKind(problem.kind().name())
                        .setMessage(problem.message());
            }
            for (WorkerMessage.RunFailures failures : heartbeat.failures()) {
                builder.getHeartbeatBuilder()
                        .addFailuresBuilder()
                        .setBuildId(failures.build().value())
                        .addAllTests(failures.tests().stream()
                                .map(Mappers.FAILED_TEST::encodeValue)
                                .toList());
            }
        } else if (message instanceof WorkerMessage.ReportBuild report) {
            builder.getReportBuildBuilder()
                    .setClosesSession(report.closesSession())
                    .setBuildId(report.build().value())
                    .setReport(Mappers.BUILD_REPORT.encodeValue(report.report()));
        } else if (message instanceof WorkerMessage.CloseSession close) {
            builder.getCloseSessionBuilder().setShutdown(close.shutdown());
        }
        return builder.build();
    }

    /** Decodes {@code message}, and throws an unchecked exception if it is invalid. */
    public static WorkerMessage decodeMessage(SessionProto.WorkerMessage message) {
        SessionId session = new SessionId(message.getSession());
        return switch (message.getTypeCase()) {
            case HEARTBEAT -> {
                SessionProto.WorkerMessage.Heartbeat heartbeat = message.getHeartbeat();
                yield new WorkerMessage.Heartbeat(
                        session,
                        heartbeat.getWorkerName(),
                        heartbeat.getSlotCount(),
                        heartbeat.getOpening(),
                        heartbeat.getSentAtMs(),
                        decodeBuildIds(heartbeat.getKnownBuildsList()),
                        heartbeat.getLabelsList(),
                        decodeProblems(heartbeat.getProblemsList()),
                        new SessionLimits(!heartbeat.getSupportsQueues(), heartbeat.getUnreachableRepositoriesList()),
                        heartbeat.getFailuresList().stream()
                                .map(WorkerMessageCodec::decodeFailures)
                                .toList());
            }
            case REPORT_BUILD ->
                new WorkerMessage.ReportBuild(
                        session,
                        new BuildId(message.getReportBuild().getBuildId()),
                        Mappers.BUILD_REPORT.decodeMessage(
                                message.getReportBuild().getReport()),
                        message.getReportBuild().getClosesSession());
            case CLOSE_SESSION ->
                new WorkerMessage.CloseSession(
                        session, message.getCloseSession().getShutdown());
            case TYPE_NOT_SET ->
                throw new IllegalArgumentException("message of session " + session + " has no known type");
        };
    }

    private static WorkerMessage.RunFailures decodeFailures(SessionProto.WorkerMessage.RunFailures message) {
        return new WorkerMessage.RunFailures(
                new BuildId(message.getBuildId()),
                message.getTestsList().stream()
                        .map(Mappers.FAILED_TEST::decodeMessage)
                        .toList());
    }

    private static List<WorkerProblem> decodeProblems(List<SessionProto.WorkerMessage.Problem> messages) {
        return messages.stream()
                .flatMap(problem -> Enums.getIfPresent(WorkerProblem.Kind.class, problem.getKind())
                        .toJavaUtil()
                        .map(kind -> new WorkerProblem(kind, problem.getMessage()))
                        .stream())
                .toList();
    }

    static List<Long> encodeBuildIds(List<BuildId> ids) {
        return ids.stream().map(BuildId::value).toList();
    }

    static List<BuildId> decodeBuildIds(List<Long> values) {
        return values.stream().map(BuildId::new).toList();
    }
}
