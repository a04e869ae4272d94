package io.mergeq.worker.command;

import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.SubmoduleMirrors;
import io.mergeq.git.TreeEntry;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A submodule of a commit.
 *
 * @param url null if {@code git clone --recurse-submodules} would not fetch it
 */
record Submodule(String path, String commit, @Nullable String url) {
    static final String SETTINGS_FILE = ".gitmodules";
    private static final String ENTRY_PREFIX = "160000 commit ";

    static List<Submodule> listSubmodules(Git git, String commit) throws GitException {
        return hasSettings(git, commit) ? listGitlinks(git, commit, readUrls(git, commit)) : List.of();
    }

    /** Returns the gitlinks of {@code commit}, whether or not it has a {@code .gitmodules}. */
    private static List<Submodule> listGitlinks(Git git, String commit, Map<String, String> urlsByPath)
            throws GitException {
        return git.runCommand("ls-tree", "-r", "-d", "-z", commit).splitFields().stream()
                .filter(entry -> entry.startsWith(ENTRY_PREFIX))
                .map(entry -> entry.substring(ENTRY_PREFIX.length()).split("\t", 2))
                .map(fields -> new Submodule(fields[1], fields[0], urlsByPath.get(fields[1])))
                .toList();
    }

    /** Returns the URLs in {@code .gitmodules}, also of entries whose path is not in the tree yet. */
    static Collection<String> listUrls(Git git, String commit) throws GitException {
        return hasSettings(git, commit) ? readUrls(git, commit).values() : List.of();
    }

    private static boolean hasSettings(Git git, String commit) throws GitException {
        return !TreeEntry.findEntries(git, commit, List.of(SETTINGS_FILE)).isEmpty();
    }

    private static Map<String, String> readUrls(Git git, String commit) throws GitException {
        GitResult result = git.runUnchecked(
                "", List.of("config", "-z", "--list", "--no-includes", "--blob", commit + ":" + SETTINGS_FILE));
        if (result.exitStatus() != 0) {
            throw new GitException(SubmoduleMirrors.INVALID_SUBMODULE + ": "
                    + result.errorOutput().strip());
        }
        Map<String, String> settings = new HashMap<>();
        for (String setting : result.splitFields()) {
            String[] fields = setting.split("\n", 2);
            settings.put(fields[0], fields.length == 2 ? fields[1] : "");
        }
        Map<String, String> urlsByPath = new HashMap<>();
        settings.forEach((key, url) -> {
            String section = key.substring(0, key.lastIndexOf('.') + 1);
            if (key.endsWith(".url") && !"none".equals(settings.get(section + "update"))) {
                urlsByPath.put(settings.getOrDefault(section + "path", ""), url);
            }
        });
        return urlsByPath;
    }
}
