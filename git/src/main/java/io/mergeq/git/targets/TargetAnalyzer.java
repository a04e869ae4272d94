package io.mergeq.git.targets;

import io.mergeq.config.ConfigException;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds affected targets. It is thread-safe and blocks. A failure yields all targets instead of an exception. */
public final class TargetAnalyzer {
    public static final String TARGETS_FILE = ".mergeq/targets.yaml";

    private static final Logger LOG = LoggerFactory.getLogger(TargetAnalyzer.class);

    private final Git git;
    private final GraphSource source;
    private final SymlinkReader symlinks;
    private final AtomicLong failureCount = new AtomicLong();

    private TargetAnalyzer(Git git, GraphSource source) {
        this.git = git;
        this.source = source;
        this.symlinks = new SymlinkReader(git);
    }

    /** Creates the only analyzer of {@code mirror}. A target command runs in a directory beside the mirror's. */
    public static TargetAnalyzer create(Mirror mirror, RepositoryConfig config) throws GitException {
        Git git = mirror.getGit();
        if (config.targetCommand().isEmpty()) {
            return new TargetAnalyzer(git, new FileGraphSource(git));
        }
        Sandbox sandbox = Sandbox.open(config.sandbox(), mirror.getDirectory().resolveSibling(""));
        Path directory = Path.of(mirror.getDirectory() + "-targets");
        return new TargetAnalyzer(
                git,
                new CommandGraphSource(
                        mirror, sandbox, directory, config.targetCommand().get(), config.targetTimeout()));
    }

    /** Reads the diff and the graphs of two commits that are in the mirror. */
    public DiffAnalysis analyzeDiff(String oldCommit, String newCommit) {
        TreeDiff diff = TreeDiff.EMPTY;
        TreeGraph oldGraph = null;
        try {
            diff = TreeDiff.readDiff(git, oldCommit, newCommit);
            oldGraph = loadGraph(oldCommit);
            return new DiffAnalysis(diff, oldGraph, loadGraph(newCommit), source.getName(), null);
        } catch (IOException | UncheckedIOException | ConfigException e) {
            LOG.warn("Target analysis of {}..{} failed: {}", oldCommit, newCommit, e.getMessage());
            failureCount.incrementAndGet();
            DiffAnalysis.Failure failure = new DiffAnalysis.Failure(
                    String.valueOf(e.getMessage()), oldGraph != null && e instanceof ConfigException);
            return new DiffAnalysis(diff, TreeGraph.EMPTY, TreeGraph.EMPTY, source.getName(), failure);
        }
    }

    /** Returns the number of calls of {@link #analyzeDiff} that could not load a graph. */
    public long getFailureCount() {
        return failureCount.get();
    }

    /** Returns why the graph of {@code commit} cannot be loaded. It throws if the mirror lacks that commit. */
    public Optional<String> findGraphError(String commit) throws GitException {
        try {
            source.loadGraph(commit);
            return Optional.empty();
        } catch (GitException e) {
            throw e;
        } catch (IOException | ConfigException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the names in the graph of {@code commit}, unless that graph cannot be loaded. */
    public Optional<List<String>> findTargetNames(String commit) throws GitException {
        try {
            return Optional.of(source.loadGraph(commit).listNames());
        } catch (GitException e) {
            throw e;
        } catch (IOException | ConfigException e) {
            return Optional.empty();
        }
    }

    /** Returns the graphs of two commits, which are empty if one cannot be loaded. */
    public MainlineGraph loadMainlineGraph(String oldCommit, String newCommit) throws GitException {
        try {
            return new MainlineGraph(loadGraph(oldCommit), loadGraph(newCommit));
        } catch (GitException e) {
            throw e;
        } catch (IOException | ConfigException e) {
            return new MainlineGraph(TreeGraph.EMPTY, TreeGraph.EMPTY);
        }
    }

    private TreeGraph loadGraph(String commit) throws IOException {
        TargetGraph graph = source.loadGraph(commit);
        return graph.isEmpty()
                ? TreeGraph.EMPTY
                : new TreeGraph(graph, symlinks.readLinks(commit).computeLinkedInputs(graph));
    }
}
