package io.mergeq.worker.command;

import com.google.common.collect.Lists;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.PrimaryReader;
import io.mergeq.git.PrimaryReader.Tag;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the lag of a worker's remote from changing a build's result, if that remote is a mirror of {@code primary}.
 *
 * @param git runs in the worker's own copy of the remote
 */
record MirrorLag(Git git, PrimaryRepository primary) {
    private static final String TAG_PREFIX = "refs/tags/";
    private static final int MAX_TAG_OBJECTS_PER_CALL = 200;
    private static final Pattern LFS_ERROR =
            Pattern.compile("Smudge error: Error downloading (.*) \\(([0-9a-f]{64})\\)");
    private static final Pattern LFS_SIZE = Pattern.compile("(?m)^size (\\d{1,18})$");

    /**
     * Returns {@code packedRefs} with the primary's tags instead of the mirror's, apart from those whose commits the worker lacks.
     * Waiting for the mirror instead would stop every build if it filters tags.
     */
    String correctTags(String packedRefs) throws GitException {
        try {
            PrimaryReader.TagDifference difference = primary.compareTags(PrimaryReader.computeBucketDigests(
                    packedRefs.lines().filter(line -> parseRef(line).startsWith(TAG_PREFIX))));
            Stream<String> keptLines = packedRefs
                    .lines()
                    .filter(line -> !parseRef(line).startsWith(TAG_PREFIX)
                            || !difference.buckets().contains(PrimaryReader.computeBucket(parseRef(line))));
            return Stream.concat(keptLines, fetchTagLines(difference.tags()))
                    .map(line -> line + "\n")
                    .collect(Collectors.joining());
        } catch (GitException e) {
            throw CheckoutErrors.createMirrorError("cannot compare its tags with the primary's: " + e.getMessage());
        }
    }

    private Stream<String> fetchTagLines(List<Tag> listedTags) throws GitException {
        Set<String> oldIds = findPresentIds(listedTags.stream().flatMap(tag -> Stream.of(tag.id(), tag.peeledId())));
        List<Tag> tags = listedTags.stream()
                .filter(tag -> oldIds.contains(tag.peeledId()))
                .toList();
        List<String> incompleteRefs = tags.stream()
                .filter(tag -> !oldIds.contains(tag.id()))
                .map(Tag::ref)
                .toList();
        for (List<String> refs : Lists.partition(incompleteRefs, MAX_TAG_OBJECTS_PER_CALL)) {
            for (String object : primary.readTagObjects(refs)) {
                git.runWithInput(object, "hash-object", "-t", "tag", "-w", "--literally", "--stdin");
            }
        }
        // An object that is not in UTF-8, or whose tag has just moved, has another id.
        Set<String> ids =
                incompleteRefs.isEmpty() ? oldIds : findPresentIds(tags.stream().map(Tag::id));
        return tags.stream().map(tag -> (ids.contains(tag.id()) ? tag.id() : tag.peeledId()) + " " + tag.ref());
    }

    private Set<String> findPresentIds(Stream<String> ids) throws GitException {
        String input = ids.distinct().map(id -> id + "\n").collect(Collectors.joining());
        // For an absent object, the line is its id and then "missing".
        return input.isEmpty()
                ? Set.of()
                : git.runWithInput(input, "cat-file", "--batch-check=%(objectname)")
                        .output()
                        .lines()
                        .collect(Collectors.toSet());
    }

    /**
     * Throws an outage unless {@code error}, from the checkout of {@code commits}, holds for the primary too. A server that the
     * mainline names is the same for every node.
     */
    void requireNoLfsLag(GitException error, BuildCommits commits) throws GitException {
        Matcher object = LFS_ERROR.matcher(String.valueOf(error.getMessage()));
        String settings = commits.mainline() + ":" + Checkout.LFS_SETTINGS_FILE;
        if (!CheckoutErrors.isInvalidTree(error)
                || !object.find()
                || !readOutput(
                                "config",
                                "--no-includes",
                                "--blob",
                                settings,
                                "--get-regexp",
                                "^(lfs.url|remote.origin.lfsurl)$")
                        .isEmpty()) {
            return;
        }
        Matcher size = LFS_SIZE.matcher(readOutput("cat-file", "blob", commits.tip() + ":" + object.group(1)));
        if (size.find()) {
            FindCommitResponse answer =
                    primary.findLfsObject(List.of(), object.group(2), Long.parseLong(size.group(1)));
            if (answer.getIsPresent() || !answer.getError().isEmpty()) {
                throw CheckoutErrors.createMirrorError("it lacks the Git LFS object " + object.group(2) + ", "
                        + (answer.getIsPresent()
                                ? "which the primary has"
                                : "and no coordinator can ask the primary, which needs git-lfs: " + answer.getError()));
            }
        }
    }

    private String readOutput(String... arguments) throws GitException {
        return git.runUnchecked("", List.of(arguments)).output();
    }

    private static String parseRef(String line) {
        return line.substring(line.indexOf(' ') + 1);
    }
}
