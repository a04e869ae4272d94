package io.mergeq.coordinator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import io.mergeq.api.ApiJson;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** A ZIP file of {@link BackupMetadata} and the files of one snapshot, each with its CRC-32. */
public final class BackupArchive {
    private static final String METADATA_NAME = "backup.json";
    private static final String FILE_NAME_PATTERN = "\\w[\\w.-]*";
    private static final int MAX_METADATA_BYTES = 4 << 20;
    private static final int BUFFER_BYTES = 1 << 16;

    private BackupArchive() {}

    /** Receives one file of an archive. */
    private interface FileHandler {
        void handleFile(String name, InputStream content) throws IOException;
    }

    /** Reads the whole {@code archive}, and throws if it is incomplete, damaged or of an unsupported version. */
    public static BackupMetadata verifyArchive(Path archive) throws IOException {
        return readArchive(archive, (name, content) -> ByteStreams.exhaust(content));
    }

    /** Like {@link #verifyArchive}, and writes the snapshot's files into {@code directory}. */
    static BackupMetadata extractArchive(Path archive, Path directory) throws IOException {
        return readArchive(archive, (name, content) -> Files.copy(content, directory.resolve(name)));
    }

    /** Writes the snapshot in {@code directory} to {@code output}, which stays open. */
    static void writeArchive(BackupMetadata metadata, Path directory, OutputStream output) throws IOException {
        ZipOutputStream zip = new ZipOutputStream(new BufferedOutputStream(output, BUFFER_BYTES));
        writeEntry(
                zip, METADATA_NAME, ByteSource.wrap(ApiJson.formatJson(metadata).getBytes(UTF_8)));
        for (String name : metadata.fileNames()) {
            writeEntry(zip, name, MoreFiles.asByteSource(directory.resolve(name)));
        }
        zip.finish();
        zip.flush();
    }

    /** Stores {@code content} as it is, because the history's files are already compressed. */
    private static void writeEntry(ZipOutputStream zip, String name, ByteSource content) throws IOException {
        ZipEntry entry = new ZipEntry(name);
        entry.setMethod(ZipEntry.STORED);
        entry.setSize(content.size());
        entry.setCrc(content.hash(Hashing.crc32()).padToLong());
        zip.putNextEntry(entry);
        content.copyTo(zip);
    }

    private static BackupMetadata readArchive(Path archive, FileHandler handler) throws IOException {
        try (ZipInputStream zip =
                new ZipInputStream(new BufferedInputStream(Files.newInputStream(archive), BUFFER_BYTES))) {
            openEntry(zip, METADATA_NAME);
            JsonNode json = ApiJson.MAPPER.readTree(zip.readNBytes(MAX_METADATA_BYTES));
            int version = json.path("format_version").asInt();
            if (version != BackupMetadata.FORMAT_VERSION) {
                throw new IOException(archive + " has format version " + version
                        + ", but this release reads only version " + BackupMetadata.FORMAT_VERSION);
            }
            BackupMetadata metadata = ApiJson.MAPPER.treeToValue(json, BackupMetadata.class);
            for (String name : metadata.fileNames()) {
                openEntry(zip, name);
                handler.handleFile(name, zip);
            }
            return metadata;
        } catch (ZipException | EOFException | JsonProcessingException | IllegalArgumentException e) {
            throw new IOException(archive + " is not an intact backup: " + e.getMessage(), e);
        }
    }

    private static void openEntry(ZipInputStream zip, String name) throws IOException {
        ZipEntry entry = zip.getNextEntry();
        if (entry == null || !entry.getName().equals(name) || !name.matches(FILE_NAME_PATTERN)) {
            throw new ZipException("the entry '" + name + "' is missing or has an invalid name");
        }
    }
}
