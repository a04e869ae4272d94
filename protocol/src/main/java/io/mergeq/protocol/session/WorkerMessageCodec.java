package io.mergeq.protocol.session;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.SessionId;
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
                    .setSentAtMs(heartbeat.sentAtMs())
                    .addAllKnownBuilds(encodeBuildIds(heartbeat.knownBuilds()));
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
                        heartbeat.getLabelsList());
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

    static List<Long> encodeBuildIds(List<BuildId> ids) {
        return ids.stream().map(BuildId::value).toList();
    }

    static List<BuildId> decodeBuildIds(List<Long> values) {
        return values.stream().map(BuildId::new).toList();
    }
}
