package io.mergeq.cli.cluster;

import io.mergeq.api.client.BackupClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.FileSync;
import io.mergeq.coordinator.backup.BackupArchive;
import io.mergeq.coordinator.backup.BackupMetadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq backup}. */
@Command(name = "backup", description = "Save the state of a running cluster to a file. For administrators.")
public final class BackupCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            description = "Where to save it. An existing file is replaced only by a verified backup.")
    private Path file = Path.of("");

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    record Result(String file, long sizeBytes, long createdAtMs, int pendingChangeCount, long finalChangeCount) {}

    @Override
    public Integer call() throws IOException {
        BackupMetadata backup = saveBackup();
        Result result = new Result(
                file.toString(),
                Files.size(file),
                backup.createdAtMs(),
                backup.pendingChangeCount(),
                backup.finalChangeCount());
        output.printResult(
                result,
                writer -> writer.printf(
                        "Saved %d pending and %d final changes to %s (%d bytes)%n",
                        result.pendingChangeCount(), result.finalChangeCount(), file, result.sizeBytes()));
        return ExitStatus.SUCCESS;
    }

    private BackupMetadata saveBackup() throws IOException {
        // The move would replace a symbolic link, a pipe or a device instead of writing to it.
        Path target = Files.isRegularFile(file) ? file.toRealPath() : file.toAbsolutePath();
        Path directory = target.resolveSibling("");
        if ((Files.exists(target, LinkOption.NOFOLLOW_LINKS) && !Files.isRegularFile(target))
                || !Files.isDirectory(directory)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "FILE must name a regular file in an existing directory, but was " + file);
        }
        // Only its owner can read a temporary file.
        Path partialFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
        partialFile.toFile().deleteOnExit();
        BackupMetadata backup =
                new BackupClient(clientOptions.loadConfig()).downloadBackup(partialFile, BackupArchive::verifyArchive);
        FileSync.syncPath(partialFile);
        Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
        FileSync.syncPath(directory);
        return backup;
    }
}
