package io.mergeq.faults;

import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.PrivateFiles;
import io.mergeq.verification.cluster.EventSource;
import io.mergeq.verification.cluster.RecordFiles;
import io.mergeq.verification.cluster.RunRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The directory that receives the records of one fault test. */
final class RecordDirectory {
    private static final String EVENT_LOG_NAME = "events.jsonl.gz";

    private RecordDirectory() {}

    static Path createEmptyDirectory(Path directory) throws IOException {
        PrivateFiles.createDirectories(directory);
        try (Stream<Path> entries = Files.list(directory)) {
            if (entries.findAny().isPresent()) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR, "the directory " + directory + " must be new or empty");
            }
        }
        return directory;
    }

    static void saveEventLog(QueueClient client, Path directory) throws IOException {
        EventSource.fromCluster(client).saveEntries(directory.resolve(EVENT_LOG_NAME));
    }

    static RunRecords readRecords(Path directory) throws IOException {
        return RunRecords.readRecords(
                RecordFiles.findFiles(List.of(directory)), EventSource.fromFile(directory.resolve(EVENT_LOG_NAME)));
    }
}
