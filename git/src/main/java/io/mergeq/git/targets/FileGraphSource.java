package io.mergeq.git.targets;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.TreeEntry;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the graph from the repository's targets file, without a checkout. */
final class FileGraphSource implements GraphSource {
    private static final int MAX_CACHED_GRAPHS = 4;
    private static final int MAX_FILE_BYTES = 4 << 20;

    private final Git git;
    private final Cache<String, ParsedFile> graphsByBlob =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_GRAPHS).build();

    /** A graph that is valid in every tree that has {@code requiredPaths}, its paths that resemble patterns. */
    private record ParsedFile(TargetGraph graph, Set<String> requiredPaths) {}

    FileGraphSource(Git git) {
        this.git = git;
    }

    @Override
    public Optional<TargetGraph> tryLoadGraph(String commit, @Nullable String baseCommit, AnalysisTicket ticket)
            throws GitException {
        String blob = git.runCommand("ls-tree", "--object-only", commit, "--", getName())
                .getFirstLine();
        return Optional.of(blob.isEmpty() ? TargetGraph.EMPTY : loadBlob(blob, commit));
    }

    /** Parses one file at a time, which bounds memory and lets concurrent submissions share the result. */
    private synchronized TargetGraph loadBlob(String blob, String commit) throws GitException {
        ParsedFile file = graphsByBlob.getIfPresent(blob);
        if (file == null
                || TreeEntry.findEntries(git, commit, file.requiredPaths()).size()
                        < file.requiredPaths().size()) {
            GraphParser.checkSize(
                    getName(),
                    Long.parseLong(git.runCommand("cat-file", "-s", blob).getFirstLine()),
                    MAX_FILE_BYTES);
            TreePaths paths = new TreePaths(git, commit);
            TargetGraph graph = GraphParser.parseGraph(
                    getName(), git.runCommand("cat-file", "blob", blob).output(), paths);
            file = new ParsedFile(graph, paths.getTestedPaths());
            graphsByBlob.put(blob, file);
        }
        return file.graph();
    }

    @Override
    public String getName() {
        return TargetAnalyzer.TARGETS_FILE;
    }
}
