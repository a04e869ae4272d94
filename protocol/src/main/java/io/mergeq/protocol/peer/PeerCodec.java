package io.mergeq.protocol.peer;

import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.SessionId;
import io.mergeq.protocol.storage.CommandCodec;
import io.mergeq.protocol.storage.EncodedCommand;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Converts forwarded requests and their responses to and from protobuf. */
public final class PeerCodec {
    private PeerCodec() {}

    public static PeerProto.ExecuteCommandsRequest encodeCommands(List<EncodedCommand> commands) {
        return PeerProto.ExecuteCommandsRequest.newBuilder()
                .addAllCommands(
                        commands.stream().map(EncodedCommand::getMessage).toList())
                .build();
    }

    /** Encodes each command again, so that no field that this release does not know reaches the log. */
    public static List<EncodedCommand> decodeCommands(PeerProto.ExecuteCommandsRequest message) {
        return message.getCommandsList().stream()
                .map(CommandCodec::decodeCommand)
                .map(EncodedCommand::new)
                .toList();
    }

    public static PeerProto.ExecuteCommandsResponse encodeResults(List<Optional<Rejection>> results) {
        PeerProto.ExecuteCommandsResponse.Builder message = PeerProto.ExecuteCommandsResponse.newBuilder();
        for (Optional<Rejection> rejection : results) {
            PeerProto.ExecuteCommandsResponse.Result.Builder result = message.addResultsBuilder();
            rejection.map(CommandCodec::encodeRejection).ifPresent(result::setRejection);
        }
        return message.build();
    }

    public static List<Optional<Rejection>> decodeResults(PeerProto.ExecuteCommandsResponse message) {
        return message.getResultsList().stream()
                .map(result -> result.hasRejection()
                        ? Optional.of(CommandCodec.decodeRejection(result.getRejection()))
                        : Optional.<Rejection>empty())
                .toList();
    }

    public static PeerProto.RenewLeasesRequest encodeSessions(List<SessionId> sessions) {
        return PeerProto.RenewLeasesRequest.newBuilder()
                .addAllSessions(sessions.stream().map(SessionId::value).toList())
                .build();
    }

    public static List<SessionId> decodeSessions(PeerProto.RenewLeasesRequest message) {
        return message.getSessionsList().stream().map(SessionId::new).toList();
    }

    public static PeerProto.RenewLeasesResponse encodeRenewalResult(RenewalResult result) {
        return PeerProto.RenewLeasesResponse.newBuilder()
                .addAllEndedSessions(
                        result.endedSessions().stream().map(SessionId::value).toList())
                .build();
    }

    public static RenewalResult decodeRenewalResult(PeerProto.RenewLeasesResponse message) {
        return new RenewalResult(
                message.getEndedSessionsList().stream().map(SessionId::new).collect(Collectors.toSet()));
    }
}
