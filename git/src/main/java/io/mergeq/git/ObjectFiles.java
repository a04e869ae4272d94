package io.mergeq.git;

import com.google.common.io.ByteStreams;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;

/** Writes and verifies files of the object database in {@code directory}, without starting git. */
record ObjectFiles(Path directory) {
    private static final Pattern LOOSE_OBJECT_PATH = Pattern.compile("[0-9a-f]{2}/[0-9a-f]{38}");
    private static final Pattern COMMIT_GRAPH_PATH = Pattern.compile("info/commit-graph(s/.*\\.graph)?");
    private static final Pattern PACK_PATH = Pattern.compile("pack/pack-[0-9a-f]{40}\\.(pack|idx)");
    private static final int CHECKSUM_BYTES = 20;
    private static final int WRITE_BUFFER_BYTES = 32 << 10;

    static String computeId(byte[] object) {
        return HexFormat.of().formatHex(createDigest().digest(object));
    }

    /** Writes {@code object}, which starts with its header, and returns its id. Like git, it does not sync the file. */
    String writeLooseObject(byte[] object) throws IOException {
        String id = computeId(object);
        Path temporaryFile = Files.createTempFile(directory, "tmp_obj_", "");
        // Trees consist mostly of ids, which do not compress.
        Deflater deflater = new Deflater(Deflater.NO_COMPRESSION);
        try (OutputStream stream =
                new DeflaterOutputStream(Files.newOutputStream(temporaryFile), deflater, WRITE_BUFFER_BYTES)) {
            stream.write(object);
        } finally {
            deflater.end();
        }
        for (int attempt = 1; ; attempt++) {
            try {
                Path subdirectory = Files.createDirectories(directory.resolve(id.substring(0, 2)));
                Files.move(temporaryFile, subdirectory.resolve(id.substring(2)), StandardCopyOption.ATOMIC_MOVE);
                return id;
            } catch (FileSystemException e) {
                // A concurrent repack deletes each empty subdirectory once.
                if (attempt == 2) {
                    throw e;
                }
            }
        }
    }

    /** Returns whether {@code file} is a loose object whose content does not hash to its name. */
    boolean isDamagedLooseObject(Path file) throws IOException {
        String path = directory.relativize(file).toString();
        if (!LOOSE_OBJECT_PATH.matcher(path).matches()) {
            return false;
        }
        MessageDigest digest = createDigest();
        try (InputStream stream = new DigestInputStream(new InflaterInputStream(Files.newInputStream(file)), digest)) {
            stream.transferTo(OutputStream.nullOutputStream());
            return !HexFormat.of().formatHex(digest.digest()).equals(path.replace("/", ""));
        } catch (EOFException | ZipException e) {
            return true;
        } catch (NoSuchFileException e) {
            // A concurrent git gc has packed the object.
            return false;
        }
    }

    /** Returns whether {@code file} is a commit graph that does not end with its checksum. {@code git fsck} can miss that. */
    boolean isDamagedCommitGraph(Path file) throws IOException {
        return COMMIT_GRAPH_PATH.matcher(directory.relativize(file).toString()).matches() && hasWrongChecksum(file);
    }

    /** Returns whether {@code file} is a pack or its index, and does not end with its checksum. It reads the whole file. */
    boolean isDamagedPack(Path file) throws IOException {
        return PACK_PATH.matcher(directory.relativize(file).toString()).matches() && hasWrongChecksum(file);
    }

    private static boolean hasWrongChecksum(Path file) throws IOException {
        MessageDigest digest = createDigest();
        // A concurrent git gc may replace the file, so its size and content come from one descriptor.
        try (SeekableByteChannel channel = Files.newByteChannel(file)) {
            InputStream stream = Channels.newInputStream(channel);
            InputStream content = ByteStreams.limit(stream, Math.max(0, channel.size() - CHECKSUM_BYTES));
            ByteStreams.exhaust(new DigestInputStream(content, digest));
            return !Arrays.equals(digest.digest(), stream.readAllBytes());
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Returns whether {@code file} is a pack index without the non-zero checksum with which its pack ends. */
    boolean isMismatchedPackIndex(Path file) throws IOException {
        if (!file.toString().endsWith(".idx")) {
            return false;
        }
        Path pack = Path.of(file.toString().replaceFirst("idx$", "pack"));
        try {
            byte[] checksum = readChecksum(pack, CHECKSUM_BYTES);
            return Arrays.equals(checksum, new byte[CHECKSUM_BYTES])
                    || !Arrays.equals(checksum, readChecksum(file, 2 * CHECKSUM_BYTES));
        } catch (NoSuchFileException e) {
            // A concurrent git gc has replaced the pack.
            return false;
        }
    }

    private static byte[] readChecksum(Path file, int offsetFromEnd) throws IOException {
        try (InputStream stream = Files.newInputStream(file)) {
            stream.skipNBytes(Files.size(file) - offsetFromEnd);
            return stream.readNBytes(CHECKSUM_BYTES);
        }
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-1");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform must provide SHA-1", e);
        }
    }
}
