package io.mergeq.coordinator.storage;

import io.mergeq.protocol.storage.Envelope;
import io.mergeq.protocol.storage.SnapshotProto;
import io.mergeq.protocol.storage.StoredFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The history files of a snapshot, and the {@code position} to which loading truncates them. */
record SnapshotManifest(HistoryPosition position, List<Path> historyFiles) {
    static final String FILE_NAME = "snapshot.manifest";

    /** Reads the manifest in {@code directory}, and verifies the files that it lists. */
    static SnapshotManifest readManifest(Path directory) throws IOException {
        Path manifestFile = directory.resolve(FILE_NAME);
        var message = Envelope.unwrapMessage(
                Files.readAllBytes(manifestFile), SnapshotProto.SnapshotManifest.parser(), manifestFile.toString());
        List<Path> files = new ArrayList<>();
        for (var expected : message.getHistoryFilesList()) {
            Path file = directory.resolve(expected.getName());
            var actual = describeFile(file);
            if (actual.getSizeBytes() != expected.getSizeBytes()) {
                throw new StoredFormatException(file + " is corrupt: expected " + expected.getSizeBytes()
                        + " bytes, found " + actual.getSizeBytes());
            }
            if (actual.getChecksum() != expected.getChecksum()) {
                throw new StoredFormatException(file + " is corrupt: checksum mismatch");
            }
            files.add(file);
        }
        return new SnapshotManifest(new HistoryPosition(message.getFinalChangeCount(), message.getEventCount()), files);
    }

    void writeTo(Path directory, int rulesVersion) throws IOException {
        var message = SnapshotProto.SnapshotManifest.newBuilder()
                .setFinalChangeCount(position.finalChangeCount())
                .setEventCount(position.eventCount());
        for (Path file : historyFiles) {
            message.addHistoryFiles(describeFile(file));
        }
        StorageFiles.writeSyncedFile(directory.resolve(FILE_NAME), Envelope.wrapMessage(message.build(), rulesVersion));
    }

    private static SnapshotProto.SnapshotManifest.File describeFile(Path file) throws IOException {
        var description = SnapshotProto.SnapshotManifest.File.newBuilder()
                .setName(String.valueOf(file.getFileName()))
                .setSizeBytes(Files.size(file));
        if (!StorageFiles.isTableFile(file)) {
            byte[] content = Files.readAllBytes(file);
            description.setChecksum(Envelope.computeChecksum(content, content.length));
        }
        return description.build();
    }
}
