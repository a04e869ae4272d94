package io.mergeq.git;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads single files of commits that a mirror has. Thread-safe. */
public record CommitFiles(Mirror mirror) {
    private static final int MAX_LFS_POINTER_BYTES = 1_024;
    private static final Pattern LFS_POINTER = Pattern.compile(
            "(?m)^pointer\\nversion https://\\S+/spec/v1\\n(?:ext-.*\\n)*oid sha256:([0-9a-f]{64})\\nsize (\\d{1,18})$");

    /** The content of a file that Git LFS stores. {@code oid} is its SHA-256 digest. */
    public record LfsObject(String oid, long size) {}

    /** Returns those of {@code paths} that are files of {@code commit}. They have no line breaks. */
    public List<String> selectFiles(String commit, List<String> paths) throws GitException {
        // git resolves these against a working tree, which a mirror lacks.
        List<String> candidates = paths.stream()
                .filter(path -> !path.startsWith("./") && !path.startsWith("../"))
                .toList();
        List<String> types = mirror.getGit()
                .runWithInput(
                        candidates.stream()
                                .map(path -> commit + ":" + path + "\n")
                                .collect(Collectors.joining()),
                        "cat-file",
                        "--batch-check=%(objecttype)")
                .output()
                .lines()
                .toList();
        return IntStream.range(0, candidates.size())
                .filter(index -> types.get(index).equals("blob"))
                .mapToObj(candidates::get)
                .toList();
    }

    /** Returns the text of the first of {@code paths} that {@code commit} has, or the empty string. */
    public String readFirstFile(String commit, List<String> paths) throws GitException {
        List<String> files = selectFiles(commit, paths);
        return files.isEmpty()
                ? ""
                : mirror.getGit()
                        .runCommand("cat-file", "blob", commit + ":" + files.get(0))
                        .output();
    }

    /** Returns the LFS objects that the commits of {@code head} name, unless {@code mainlineCommit} has those commits. */
    public List<LfsObject> listLfsObjects(String head, String mainlineCommit) throws GitException {
        Git git = mirror.getGit();
        String blobs = git.runCommand(
                        "rev-list",
                        "--objects",
                        "--no-object-names",
                        "--filter=blob:limit=" + MAX_LFS_POINTER_BYTES,
                        "--filter=object:type=blob",
                        "--filter-provided-objects",
                        head,
                        "^" + mainlineCommit)
                .output();
        return LFS_POINTER
                .matcher(git.runWithInput(blobs, "cat-file", "--batch=pointer").output())
                .results()
                .map(match -> new LfsObject(match.group(1), Long.parseLong(match.group(2))))
                .distinct()
                .toList();
    }
}
