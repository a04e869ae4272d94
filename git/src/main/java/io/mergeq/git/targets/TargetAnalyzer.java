package io.mergeq.git.targets;

import com.google.common.base.Ticker;
import io.mergeq.config.ConfigException;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.GitTask;
import io.mergeq.git.Mirror;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds affected targets. It is thread-safe. A graph that cannot be loaded yields all targets instead of an exception, but waiting for the
 * target command has no limit and never does. A method without a ticket waits with {@link AnalysisPriority#LANDING}.
 */
public final class TargetAnalyzer implements AutoCloseable {
    public static final String TARGETS_FILE = ".mergeq/targets.yaml";

    private static final Logger LOG = LoggerFactory.getLogger(TargetAnalyzer.class);

    private final Git git;
    private final GraphSource source;
    private final SymlinkReader symlinks;
    private final AtomicLong failureCount = new AtomicLong();

    /**
     * Where a target command runs.
     *
     * @param directory holds its checkouts and cache, which {@code sandbox} must hide
     */
    public record Environment(
            QueueName queue, Path directory, Supplier<Sandbox> sandbox, CommandScheduler scheduler, Ticker ticker) {}

    /** Returns nothing if {@code ticket} must wait. */
    private interface Attempt<T> {
        Optional<T> tryCompute(AnalysisTicket ticket) throws IOException;
    }

    private TargetAnalyzer(Git git, GraphSource source, SymlinkReader symlinks) {
        this.git = git;
        this.source = source;
        this.symlinks = symlinks;
    }

    /** Creates the only analyzer of {@code mirror} and of this machine. A target command runs in a directory beside the mirror's. */
    public static TargetAnalyzer create(Mirror mirror, RepositoryConfig config) {
        Path dataDirectory = mirror.getDirectory().resolveSibling("");
        return create(
                mirror,
                config,
                new Environment(
                        QueueName.DEFAULT,
                        dataDirectory,
                        () -> Sandbox.open(config.sandbox(), dataDirectory),
                        CommandScheduler.createForMachine(),
                        Ticker.systemTicker()));
    }

    /** Creates the only analyzer of the branch of {@code mirror}. */
    public static TargetAnalyzer create(Mirror mirror, RepositoryConfig config, Environment environment) {
        Git git = mirror.getGit();
        SymlinkReader symlinks = new SymlinkReader(git);
        if (config.targetCommand().isEmpty()) {
            return new TargetAnalyzer(git, new FileGraphSource(git), symlinks);
        }
        String text = config.targetCommand().get();
        TargetCommand command = new TargetCommand(
                mirror,
                environment.sandbox().get(),
                new TargetCommand.Settings(
                        environment.queue().value(),
                        text,
                        config.targetTimeout(),
                        environment.directory(),
                        !Sandbox.listWritablePaths(config.sandbox()).isEmpty()),
                environment.ticker());
        InputCheck inputCheck = new InputCheck(git, symlinks, new CommandProgram(text));
        return new TargetAnalyzer(
                git,
                new CommandGraphSource(mirror, command, inputCheck, environment.scheduler(), environment.ticker()),
                symlinks);
    }

    /** Returns whether an analysis may have to wait. */
    public boolean usesCommand() {
        return source instanceof CommandGraphSource;
    }

    /** Ends the runs of the target command. The analyses that wait for them throw. */
    @Override
    public void close() {
        if (source instanceof CommandGraphSource command) {
            command.close();
        }
    }

    /**
     * Keeps the target command's cache and graph current with the mainline's {@code tip}, if it is called every few seconds. Returns a
     * future that completes when the run that this may start has ended.
     */
    public CompletableFuture<?> followMainline(String tip) throws IOException, InterruptedException {
        return source instanceof CommandGraphSource command
                ? command.followMainline(tip)
                : CompletableFuture.completedFuture(null);
    }

    /** Fetches what another coordinator's {@code request} needs, and schedules its run. That counts as one on code that has not landed. */
    public CompletableFuture<String> runForPeer(CommandPeer.Request request, AnalysisTicket ticket) throws IOException {
        if (source instanceof CommandGraphSource command) {
            return command.runForPeer(request, ticket);
        }
        throw new IOException("queue " + request.queue() + " has no target command on this coordinator");
    }

    /** Reads the diff and the graphs of two commits that are in the mirror. */
    public DiffAnalysis analyzeDiff(String oldCommit, String newCommit) throws GitException {
        AnalysisTicket ticket = new AnalysisTicket(AnalysisPriority.LANDING);
        while (true) {
            Optional<DiffAnalysis> analysis = tryAnalyzeDiff(oldCommit, newCommit, ticket);
            if (analysis.isPresent()) {
                return analysis.get();
            }
            awaitTicket(ticket);
        }
    }

    /** Like {@link #analyzeDiff}, but returns nothing if it must be called again after {@link AnalysisTicket#getReadiness}. */
    public Optional<DiffAnalysis> tryAnalyzeDiff(String oldCommit, String newCommit, AnalysisTicket ticket)
            throws GitException {
        TreeDiff diff = TreeDiff.EMPTY;
        Optional<TreeGraph> oldGraph = Optional.empty();
        try {
            diff = TreeDiff.readDiff(git, oldCommit, newCommit);
            oldGraph = tryLoadGraph(oldCommit, null, ticket);
            Optional<TreeGraph> newGraph =
                    oldGraph.isEmpty() ? Optional.empty() : tryLoadGraph(newCommit, oldCommit, ticket);
            return newGraph.isEmpty()
                    ? Optional.empty()
                    : Optional.of(
                            new DiffAnalysis(diff, oldGraph.orElseThrow(), newGraph.get(), source.getName(), null));
        } catch (CancellationException e) {
            throw createAbortError();
        } catch (IOException | UncheckedIOException | ConfigException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw GitException.forInterrupt();
            }
            LOG.warn("Target analysis of {}..{} failed: {}", oldCommit, newCommit, e.getMessage());
            failureCount.incrementAndGet();
            DiffAnalysis.Failure failure = new DiffAnalysis.Failure(
                    String.valueOf(e.getMessage()), oldGraph.isPresent() && e instanceof ConfigException);
            return Optional.of(new DiffAnalysis(diff, TreeGraph.EMPTY, TreeGraph.EMPTY, source.getName(), failure));
        }
    }

    /** Returns the number of analyses of a diff that could not load a graph. */
    public long getFailureCount() {
        return failureCount.get();
    }

    /** Returns why the graph of {@code commit} cannot be loaded. It throws if the mirror lacks that commit. */
    public Optional<String> findGraphError(String commit) throws GitException {
        try {
            awaitResult(ticket -> source.tryLoadGraph(commit, null, ticket));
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
            return Optional.of(awaitResult(ticket -> source.tryLoadGraph(commit, null, ticket))
                    .listNames());
        } catch (GitException e) {
            throw e;
        } catch (IOException | ConfigException e) {
            return Optional.empty();
        }
    }

    /** Returns the graphs of two commits, which are empty if one cannot be loaded. */
    public MainlineGraph loadMainlineGraph(String oldCommit, String newCommit) throws GitException {
        try {
            return awaitResult(ticket -> {
                Optional<TreeGraph> before = tryLoadGraph(oldCommit, null, ticket);
                return before.isEmpty()
                        ? Optional.empty()
                        : tryLoadGraph(newCommit, oldCommit, ticket)
                                .map(after -> new MainlineGraph(before.get(), after));
            });
        } catch (GitException e) {
            throw e;
        } catch (IOException | ConfigException e) {
            return new MainlineGraph(TreeGraph.EMPTY, TreeGraph.EMPTY);
        }
    }

    private Optional<TreeGraph> tryLoadGraph(String commit, @Nullable String baseCommit, AnalysisTicket ticket)
            throws IOException {
        TargetGraph graph = source.tryLoadGraph(commit, baseCommit, ticket).orElse(null);
        if (graph == null) {
            return Optional.empty();
        }
        return Optional.of(
                graph.isEmpty()
                        ? TreeGraph.EMPTY
                        : new TreeGraph(graph, symlinks.readLinks(commit).computeLinkedInputs(graph)));
    }

    private static <T> T awaitResult(Attempt<T> attempt) throws IOException {
        AnalysisTicket ticket = new AnalysisTicket(AnalysisPriority.LANDING);
        try {
            while (true) {
                Optional<T> result = attempt.tryCompute(ticket);
                if (result.isPresent()) {
                    return result.get();
                }
                awaitTicket(ticket);
            }
        } catch (CancellationException e) {
            throw createAbortError();
        }
    }

    private static void awaitTicket(AnalysisTicket ticket) throws GitException {
        try {
            GitTask.awaitResult(ticket.getReadiness());
        } catch (GitException e) {
            ticket.cancel();
            throw e;
        }
    }

    private static GitException createAbortError() {
        return new GitException("the target command was aborted, because the queue's services are stopping");
    }
}
