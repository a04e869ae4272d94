package io.mergeq.cli.client;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.mergeq.config.RepositoryUrls;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The git clone in which a command runs. Without git, or outside a clone, it has no remotes.
 *
 * @param urlsByRemote only the paths of the remotes' URLs, which hold no credentials
 */
record LocalClone(Path directory, Map<String, String> urlsByRemote) {
    private static final long REMOTE_TIMEOUT_S = 5;

    static LocalClone openClone(Path directory) {
        Map<String, String> urls = new LinkedHashMap<>();
        for (String line : runGit(directory, "remote", "--verbose")) {
            String[] fields = line.replaceFirst(" \\((fetch|push)\\).*", "").split("\t", 2);
            if (fields.length == 2 && !fields[1].isBlank()) {
                urls.putIfAbsent(fields[0], "/" + RepositoryUrls.computePathKey(fields[1]));
            }
        }
        return new LocalClone(directory, urls);
    }

    /** Returns whether the clone records the default branch of {@code remote}. {@code git remote add} and a clone of one branch do not. */
    boolean hasDefaultBranch(String remote) {
        return hasRef(getPrefix(remote) + "HEAD");
    }

    /** Returns the branches of {@code remote} that this clone has fetched. */
    List<String> listBranches(String remote, String... options) {
        String prefix = getPrefix(remote);
        return runGit(
                        directory,
                        Stream.concat(Stream.of("for-each-ref", "--format=%(refname)", prefix), Stream.of(options))
                                .toArray(String[]::new))
                .stream()
                .map(name -> name.substring(prefix.length()))
                .filter(name -> !name.equals("HEAD"))
                .toList();
    }

    /**
     * Returns the branches of {@code remote} that have a commit of {@code branch} which its default branch lacks, as far as this clone has fetched them.
     */
    List<String> listBaseBranches(String remote, String branch) {
        String prefix = getPrefix(remote);
        // A push creates no remote-tracking branch outside the remote's fetch refspecs.
        String ref = hasRef(prefix + branch) ? prefix + branch : "refs/heads/" + branch;
        List<String> commits = runGit(directory, "rev-list", "--first-parent", prefix + "HEAD.." + ref, "--");
        return commits.isEmpty() ? List.of() : listBranches(remote, "--contains", commits.get(commits.size() - 1));
    }

    /** Returns the commit that {@code branch} has on a remote, as this clone last saw it. It asks the remotes only about a branch that it lacks. */
    Optional<String> findPushedCommit(String branch) {
        if (urlsByRemote.isEmpty()) {
            return Optional.empty();
        }
        String ref = "refs/heads/" + branch;
        Stream<List<String>> commands = Streams.concat(
                urlsByRemote.keySet().stream()
                        .map(remote -> List.of("show-ref", "--verify", getPrefix(remote) + branch)),
                Stream.of(List.of("show-ref", "--verify", ref)),
                urlsByRemote.keySet().stream().map(remote -> List.of("ls-remote", "--", remote, ref)));
        for (List<String> command : commands.toList()) {
            List<String> lines = runGit(directory, command.toArray(String[]::new));
            if (!lines.isEmpty()) {
                return Optional.of(lines.get(0).split("\\s", 2)[0]);
            }
        }
        return Optional.empty();
    }

    private boolean hasRef(String ref) {
        return !runGit(directory, "show-ref", "--verify", ref).isEmpty();
    }

    private static String getPrefix(String remote) {
        return "refs/remotes/" + remote + "/";
    }

    /** Returns the lines of the output, or none if the command fails. It uses the user's own configuration, such as {@code insteadOf}. */
    private static List<String> runGit(Path directory, String... arguments) {
        try {
            ProcessBuilder builder = new ProcessBuilder(Lists.asList("git", arguments))
                    .directory(directory.toAbsolutePath().toFile())
                    .redirectError(ProcessBuilder.Redirect.DISCARD);
            builder.environment().put("GIT_TERMINAL_PROMPT", "0");
            Process process = builder.start();
            if (arguments[0].equals("ls-remote")) {
                CompletableFuture.delayedExecutor(REMOTE_TIMEOUT_S, TimeUnit.SECONDS)
                        .execute(() -> {
                            process.descendants().forEach(ProcessHandle::destroy);
                            process.toHandle().destroy();
                        });
            }
            List<String> lines = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            return process.onExit().join().exitValue() == 0 ? lines : List.of();
        } catch (IOException e) {
            return List.of();
        }
    }
}
