package io.mergeq.worker.command;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.OutputLimitException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Relates the code that earlier builds ran to the tree of one build. An origin is a build's mainline commit, followed by
 * the <em>file versions</em> in which its tree differed: the mode, object id and path of each. It has landed once each
 * version has been on the mainline. That depends on content alone, so neither change ids nor commit messages matter.
 */
final class BuildOrigins {
    /** Bounds the search after a worker was idle for long. A layer that landed earlier than that is not merged. */
    private static final int MAX_COMMIT_COUNT = 5_000;

    /** The mainline's versions over this limit count as absent, so that the layers from before them are not merged. */
    private static final int MAX_RANGE_BYTES = 4 * BuildCommits.MAX_DIFF_BYTES;

    /** Replaces the versions of a diff over {@link BuildCommits#MAX_DIFF_BYTES}. No commit has it, so it never lands. */
    private static final String UNKNOWN_VERSION = "unknown";

    private static final List<String> RAW_OPTIONS =
            List.of("--raw", "--no-abbrev", "--no-renames", "--no-color", "--ignore-submodules=none", "-r");

    private final Git git;
    private final String mainlineCommit;
    private final BuildCommits commits;
    private final List<String> ownOrigin = new ArrayList<>();
    private final Cache<String, Set<String>> versionsByRange =
            CacheBuilder.newBuilder().softValues().build();

    BuildOrigins(Git git, BuildCommits commits) {
        this.git = git;
        this.mainlineCommit = commits.mainline();
        this.commits = commits;
    }

    List<String> getOrigin() throws GitException {
        if (ownOrigin.isEmpty()) {
            Set<String> versions;
            try {
                versions = parseVersions(git.withOutputLimit(BuildCommits.MAX_DIFF_BYTES)
                        .runUnchecked("", addRawOptions("diff-tree", mainlineCommit, commits.tip()))
                        .requireSuccess()
                        .output());
            } catch (OutputLimitException e) {
                versions = Set.of(UNKNOWN_VERSION);
            }
            ownOrigin.add(mainlineCommit);
            ownOrigin.addAll(versions);
        }
        return ownOrigin;
    }

    boolean isLanded(List<String> origin) throws GitException {
        return findUnlandedVersions(origin).isEmpty();
    }

    /**
     * Returns whether the unlanded code of {@code origin} belongs to this build's dependencies, which it runs anyway. The
     * members do not count, because a further build of them must not find the test results of the first.
     */
    boolean isDependency(List<String> origin) throws GitException {
        return !commits.base().equals(mainlineCommit)
                && readVersions(mainlineCommit, commits.base()).containsAll(findUnlandedVersions(origin));
    }

    private Set<String> findUnlandedVersions(List<String> origin) throws GitException {
        Set<String> versions = new HashSet<>(origin.subList(1, origin.size()));
        versions.removeAll(readVersions(origin.get(0), mainlineCommit));
        return versions;
    }

    /** Returns the versions that the commits after {@code start} wrote, or none if the mirror has lost that commit. */
    private Set<String> readVersions(String start, String end) throws GitException {
        String range = start + ".." + end;
        Set<String> versions = start.equals(end) ? Set.of() : versionsByRange.getIfPresent(range);
        if (versions == null) {
            List<String> arguments =
                    addRawOptions("log", "--first-parent", "--format=", "--max-count=" + MAX_COMMIT_COUNT, range);
            try {
                versions = parseVersions(git.withOutputLimit(MAX_RANGE_BYTES)
                        .runUnchecked("", arguments)
                        .output());
            } catch (OutputLimitException e) {
                versions = Set.of();
            }
            versionsByRange.put(range, versions);
        }
        return versions;
    }

    private static List<String> addRawOptions(String subcommand, String... arguments) {
        List<String> words = new ArrayList<>(List.of(subcommand));
        words.addAll(RAW_OPTIONS);
        words.addAll(List.of(arguments));
        return words;
    }

    /** Parses lines of the form {@code :OLD_MODE NEW_MODE OLD_ID NEW_ID STATUS<tab>QUOTED_PATH}. */
    private static Set<String> parseVersions(String rawDiff) {
        return rawDiff.lines()
                .filter(line -> line.startsWith(":"))
                .map(line -> line.split("[ \t]", 6))
                .map(fields -> fields[1] + " " + fields[3] + " " + fields[5])
                .collect(Collectors.toSet());
    }
}
