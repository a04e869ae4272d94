package io.mergeq.coordinator.http;

import io.mergeq.coordinator.backup.BackupWriter;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Sends a backup to an administrator. */
record BackupRoutes(BackupWriter writer, QueueAccess access) {
    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/backup", this::sendBackup);
    }

    private StreamingResponse sendBackup(ApiCall call) {
        call.requireAdministrator("download a backup");
        access.requireWholeHistory(call);
        // Only one backup runs at a time, so it can use the request's thread.
        return response -> {
            try {
                writer.writeBackup(() -> {
                    response.setContentType("application/zip");
                    return response.getOutputStream();
                });
                return CompletableFuture.completedFuture(null);
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        };
    }
}
