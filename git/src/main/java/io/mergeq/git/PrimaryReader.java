package io.mergeq.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads what a worker's mirror may lack from the repository that the coordinators use. One thread at a time may call it. */
public final class PrimaryReader {
    /** Two lists of tags are compared in this many parts, so that only the differing ones are sent. */
    public static final int BUCKET_COUNT = 1_024;

    /** Git LFS prints an object's status from the server in brackets. The text beside it differs between servers. */
    public static final String MISSING_LFS_OBJECT =
            "missing object|Object does not exist|Repository or object not found|expected OID|\\[(404|410)]";

    private static final Pattern MISSING_LFS_OBJECT_ERROR = Pattern.compile(MISSING_LFS_OBJECT);
    private static final String PEELED_SUFFIX = "^{}";

    /** Git LFS cannot only ask for an object. A download that reaches this limit of 1 MiB shows it too, and cannot fill the disk. */
    private static final List<String> FILE_SIZE_LIMIT_PREFIX =
            List.of("/bin/sh", "-c", "ulimit -f 2048 && exec \"$@\"", "sh");

    private static final String FILE_SIZE_LIMIT_ERROR = "file too large";

    /** Workers use a mirror to spare the primary. */
    private static final Optional<Integer> MAX_READS_PER_SECOND = Optional.of(2);

    private final String url;
    private final Mirror scratch;
    private Map<String, Tag> tagsByRef = Map.of();
    private boolean hasListing;
    private long listingStartNs;

    /** {@code peeledId} equals {@code id} unless the tag is annotated. */
    public record Tag(String ref, String id, String peeledId) {}

    /** The indexes of the buckets whose digests differ, and all tags of the primary in them. */
    public record TagDifference(Set<Integer> buckets, List<Tag> tags) {}

    /** Replaces the content of {@code directory}. */
    public PrimaryReader(String url, Path directory) throws IOException {
        this.url = url;
        SubmoduleMirrors.deleteDirectory(directory);
        this.scratch = Mirror.open(directory, url, MAX_READS_PER_SECOND);
    }

    public boolean hasUrl(String otherUrl) {
        return url.equals(otherUrl);
    }

    public static int computeBucket(String ref) {
        return Math.floorMod(ref.hashCode(), BUCKET_COUNT);
    }

    /** Returns a digest of each bucket of {@code lines}, which have the format of {@code packed-refs}. */
    public static List<Long> computeBucketDigests(Stream<String> lines) {
        long[] digests = new long[BUCKET_COUNT];
        lines.forEach(line -> digests[computeBucket(line.substring(line.indexOf(' ') + 1))] ^=
                Hashing.farmHashFingerprint64().hashString(line, UTF_8).asLong());
        return Longs.asList(digests);
    }

    /** Compares {@code bucketDigests} with a listing that has started after {@code requestNs}, on {@link System#nanoTime}. */
    public TagDifference compareTags(List<Long> bucketDigests, long requestNs) throws GitException {
        Collection<Tag> tags = listTags(requestNs);
        List<Long> digests = computeBucketDigests(tags.stream().map(tag -> tag.id + " " + tag.ref));
        Set<Integer> buckets = IntStream.range(0, BUCKET_COUNT)
                .filter(bucket -> !digests.get(bucket).equals(bucketDigests.get(bucket)))
                .boxed()
                .collect(Collectors.toSet());
        return new TagDifference(
                buckets,
                tags.stream()
                        .filter(tag -> buckets.contains(computeBucket(tag.ref)))
                        .toList());
    }

    private Collection<Tag> listTags(long requestNs) throws GitException {
        if (!hasListing || listingStartNs - requestNs <= 0) {
            long startNs = System.nanoTime();
            String listing = scratch.getFetcher()
                    .readRemote(scratch.getRemoteGit(), List.of("ls-remote", "--tags", Mirror.REMOTE));
            Map<String, Tag> tags = new LinkedHashMap<>();
            for (String line : listing.lines().toList()) {
                String id = line.substring(0, line.indexOf('\t'));
                String ref = line.substring(id.length() + 1).replace(PEELED_SUFFIX, "");
                tags.merge(ref, new Tag(ref, id, id), (tag, peeled) -> new Tag(ref, tag.id, peeled.id));
            }
            tagsByRef = tags;
            hasListing = true;
            listingStartNs = startNs;
        }
        return tagsByRef.values();
    }

    /** Returns the objects of those of {@code refs} that are annotated tags. {@code requestNs} is as in {@link #compareTags}. */
    public List<String> readTagObjects(List<String> refs, long requestNs) throws GitException {
        listTags(requestNs);
        List<Tag> tags = refs.stream()
                .flatMap(ref -> Stream.ofNullable(tagsByRef.get(ref)))
                .filter(tag -> !tag.id.equals(tag.peeledId))
                .toList();
        List<String> objects = new ArrayList<>();
        if (!tags.isEmpty()) {
            List<String> arguments = new ArrayList<>(
                    List.of("fetch", "--quiet", "--no-tags", "--depth=1", "--filter=tree:0", Mirror.REMOTE));
            tags.forEach(tag -> arguments.add("+" + tag.ref + ":" + tag.ref));
            scratch.getFetcher().readRemote(scratch.getRemoteGit(), arguments);
            for (Tag tag : tags) {
                objects.add(
                        scratch.getGit().runCommand("cat-file", "tag", tag.ref).output());
            }
        }
        return objects;
    }

    /** Returns whether the Git LFS server of the submodule to which {@code relativeUrls} lead, or of the repository, has an object. */
    public static boolean hasLfsObject(
            String rootUrl, List<String> relativeUrls, String oid, long size, Path lfsDirectory) throws IOException {
        SubmoduleMirrors.deleteDirectory(lfsDirectory);
        try {
            Git git = Mirror.open(lfsDirectory, SubmoduleMirrors.resolveUrlChain(rootUrl, relativeUrls))
                    .getGit()
                    .withResultCheck(result -> {})
                    .withUserConfig();
            String pointer =
                    "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n".formatted(oid, size);
            String blob = git.runWithInput(pointer, "hash-object", "-w", "--stdin")
                    .output()
                    .strip();
            String tree = git.runWithInput("100644 blob " + blob + "\tfile\n", "mktree")
                    .output()
                    .strip();
            String commit = git.runCommand(
                            "-c",
                            "user.name=mergeq",
                            "-c",
                            "user.email=mergeq",
                            "commit-tree",
                            "--no-gpg-sign",
                            "-m",
                            oid,
                            tree)
                    .output()
                    .strip();
            git.withCommandPrefix(FILE_SIZE_LIMIT_PREFIX)
                    .runCommand("-c", "lfs.transfer.maxretries=1", "lfs", "fetch", Mirror.REMOTE, commit);
            return true;
        } catch (GitException e) {
            String message = String.valueOf(e.getMessage());
            if (message.contains(FILE_SIZE_LIMIT_ERROR)) {
                return true;
            } else if (MISSING_LFS_OBJECT_ERROR.matcher(message).find()) {
                return false;
            }
            throw e;
        } finally {
            SubmoduleMirrors.deleteDirectory(lfsDirectory);
        }
    }
}
