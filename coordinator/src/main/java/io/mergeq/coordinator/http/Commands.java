package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import java.util.List;
import java.util.Optional;

/** Executes commands on behalf of requests. */
final class Commands {
    private Commands() {}

    /** Blocks until {@code command} commits, and throws its rejection as an {@link ApiException}. */
    static void commitCommand(QueueService service, Command command) {
        commitCommands(service, List.of(command));
    }

    /** Like {@link #commitCommand}, in one entry. The commands after a rejected one still take effect. */
    static void commitCommands(QueueService service, List<Command> commands) {
        if (!commands.isEmpty()) {
            service.executeCommands(commands).join().stream()
                    .flatMap(Optional::stream)
                    .findFirst()
                    .ifPresent(rejection -> {
                        throw convertRejection(rejection);
                    });
        }
    }

    static ApiException convertRejection(Rejection rejection) {
        ErrorCode code = switch (rejection.reason()) {
            case CONFLICTING_CONTENT -> ErrorCode.CONFLICTING_CONTENT;
            case UNKNOWN_CHANGE, UNKNOWN_BUILD, UNKNOWN_WORKER, UNKNOWN_QUEUE -> ErrorCode.NOT_FOUND;
            case CHANGE_FINAL -> ErrorCode.CHANGE_FINAL;
            case CHANGE_LANDING -> ErrorCode.CHANGE_LANDING;
            case PERMISSION_DENIED -> ErrorCode.PERMISSION_DENIED;
            case QUEUE_FULL -> ErrorCode.QUEUE_FULL;
            case STALE_CONTROL -> ErrorCode.STALE_CONTROL;
            default -> ErrorCode.INVALID_REQUEST;
        };
        String field = switch (rejection.reason()) {
            case CONFLICTING_CONTENT -> "id";
            case UNKNOWN_PARENT -> "parent";
            default -> null;
        };
        return new ApiException(code, rejection.message(), field);
    }
}
