package io.mergeq.git.targets;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;

/** Reads the graph from the repository's targets file, without a checkout. */
final class FileGraphSource implements GraphSource {
    private static final int MAX_CACHED_GRAPHS = 4;

    private final Git git;
    private final Cache<String, TargetGraph> graphsByBlob =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_GRAPHS).build();

    FileGraphSource(Git git) {
        this.git = git;
    }

    @Override
    public TargetGraph loadGraph(String commit) throws GitException {
        String blob = git.runCommand("ls-tree", "--object-only", commit, "--", getName())
                .getFirstLine();
        if (blob.isEmpty()) {
            return TargetGraph.EMPTY;
        }
        TargetGraph graph = graphsByBlob.getIfPresent(blob);
        if (graph == null) {
            GraphParser.checkSize(
                    getName(),
                    Long.parseLong(git.runCommand("cat-file", "-s", blob).getFirstLine()));
            graph = GraphParser.parseGraph(
                    getName(), git.runCommand("cat-file", "blob", blob).output());
            graphsByBlob.put(blob, graph);
        }
        return graph;
    }

    @Override
    public String getName() {
        return TargetAnalyzer.TARGETS_FILE;
    }
}
