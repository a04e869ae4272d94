package io.mergeq.git.targets;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Gets graphs from the target command, through a {@link GraphCache} and with one run for concurrent requests of one tree. */
final class CommandGraphSource implements GraphSource {
    /** Waiting this long for a started run costs less than another attempt of the analysis. */
    private static final Duration QUICK_RUN_DURATION = Duration.ofSeconds(1);

    private final Mirror mirror;
    private final TargetCommand command;
    private final CommandScheduler scheduler;
    private final Ticker ticker;
    private final GraphCache cache;
    private final MainlineRefresher refresher;
    private final Map<String, Computation> computationsByTree = new HashMap<>();
    private final Set<CommandRun> unfinishedRuns = new HashSet<>();
    private boolean isClosed;

    private record Computation(CommandRun run, CompletableFuture<CommandGraph> graph) {}

    CommandGraphSource(
            Mirror mirror, TargetCommand command, InputCheck inputCheck, CommandScheduler scheduler, Ticker ticker) {
        this.mirror = mirror;
        this.command = command;
        this.scheduler = scheduler;
        this.ticker = ticker;
        this.cache = new GraphCache(mirror, inputCheck, ticker);
        this.refresher = new MainlineRefresher(mirror, command, cache, inputCheck, ticker);
    }

    @Override
    public Optional<TargetGraph> tryLoadGraph(String commit, @Nullable String baseCommit, AnalysisTicket ticket)
            throws IOException {
        refresher.recordUse();
        CompletableFuture<CommandGraph> graph = ticket.getGraphsByCommit().get(commit);
        if (graph == null) {
            graph = requestGraph(commit, baseCommit, ticket);
            ticket.getGraphsByCommit().put(commit, graph);
        }
        if (!graph.isDone()) {
            ticket.setAwaitedRun(graph, scheduler::startRuns);
            return Optional.empty();
        }
        return Optional.of(getResult(graph).graph());
    }

    @Override
    public String getName() {
        return TargetCommand.SOURCE_NAME;
    }

    /** See {@link TargetAnalyzer#followMainline}. */
    CompletableFuture<?> followMainline(String tip) throws IOException, InterruptedException {
        command.getCheckouts().deleteIdleCheckouts();
        return refresher.refreshMainline(tip, this::startRefresh);
    }

    /** See {@link TargetAnalyzer#runForPeer}. */
    CompletableFuture<String> runForPeer(CommandPeer.Request request, AnalysisTicket ticket) throws IOException {
        refresher.recordUse();
        command.importTree(request);
        CommandRun run = new CommandRun(command, request.tree(), CommandRun.Origin.PEER, ticket);
        ticket.setAwaitedRun(run.getOutput(), scheduler::startRuns);
        scheduleRun(run);
        // The sender repeats a run with an invalid output itself, because the cause may be this machine.
        return run.getOutput().thenApply(output -> {
            GraphParser.parseGraph(getName(), output, new TreePaths(mirror.getGit(), request.tree()));
            return output;
        });
    }

    /** Aborts all runs, and refuses further ones. */
    void close() {
        List<CommandRun> runs;
        synchronized (this) {
            isClosed = true;
            runs = List.copyOf(unfinishedRuns);
        }
        runs.forEach(CommandRun::cancelRun);
        runs.forEach(CommandRun::abortRun);
        scheduler.startRuns();
    }

    private CompletableFuture<CommandGraph> requestGraph(
            String commit, @Nullable String baseCommit, AnalysisTicket ticket) throws GitException {
        String tree = mirror.readTreeId(commit);
        CommandGraph base = Optional.ofNullable(baseCommit)
                .map(ticket.getGraphsByCommit()::get)
                .map(CompletableFuture::join)
                .orElse(null);
        Optional<CommandGraph> cached = cache.findGraph(commit, tree, base);
        if (cached.isPresent()) {
            return CompletableFuture.completedFuture(cached.get());
        }
        Computation computation = joinComputation(
                tree, mirror.isOnMainline(commit) ? CommandRun.Origin.MAINLINE : CommandRun.Origin.UNLANDED, ticket);
        if (computation.run().hasStarted()
                && command.findLatestDuration()
                        .filter(duration -> duration.compareTo(QUICK_RUN_DURATION) < 0)
                        .isPresent()) {
            awaitBriefly(computation.graph());
        }
        return computation.graph();
    }

    private synchronized Computation joinComputation(String tree, CommandRun.Origin origin, AnalysisTicket ticket) {
        Computation known = computationsByTree.get(tree);
        if (known != null && known.run().tryAddTicket(ticket)) {
            scheduler.startRuns();
            return known;
        }
        return startComputation(tree, origin, ticket);
    }

    /** A run that started before {@code tree} landed does not update the command's cache. */
    private synchronized CompletableFuture<CommandGraph> startRefresh(String tree) {
        Computation known = computationsByTree.get(tree);
        AnalysisTicket ticket = new AnalysisTicket(AnalysisPriority.MAINLINE);
        return (known != null
                                && known.run().getOrigin() == CommandRun.Origin.MAINLINE
                                && !known.graph().isDone()
                        ? joinComputation(tree, CommandRun.Origin.MAINLINE, ticket)
                        : startComputation(tree, CommandRun.Origin.MAINLINE, ticket))
                .graph();
    }

    private synchronized Computation startComputation(String tree, CommandRun.Origin origin, AnalysisTicket ticket) {
        CommandRun run = new CommandRun(command, tree, origin, ticket);
        Computation computation =
                new Computation(run, run.getOutput().thenApply(output -> recordOutput(run, tree, output)));
        computationsByTree.put(tree, computation);
        var unused = computation.graph().whenComplete((graph, error) -> forgetComputation(tree, computation));
        scheduleRun(run);
        return computation;
    }

    private synchronized void scheduleRun(CommandRun run) {
        if (isClosed) {
            run.cancelRun();
            return;
        }
        unfinishedRuns.add(run);
        var unused = run.getOutput().whenComplete((output, error) -> forgetRun(run));
        scheduler.addRun(run);
    }

    private synchronized void forgetComputation(String tree, Computation computation) {
        computationsByTree.remove(tree, computation);
    }

    private synchronized void forgetRun(CommandRun run) {
        unfinishedRuns.remove(run);
    }

    private CommandGraph recordOutput(CommandRun run, String tree, String output) {
        TreePaths paths = new TreePaths(mirror.getGit(), tree);
        GraphParser.Document document = GraphParser.parseDocument(getName(), output, paths);
        CommandGraph result =
                new CommandGraph(tree, document.graph(), document.inputs(), paths.getTestedPaths(), ticker.read());
        boolean isLanded = run.getOrigin() == CommandRun.Origin.MAINLINE;
        cache.addGraph(result, isLanded, isLanded || run.hasPriority(AnalysisPriority.LANDING));
        if (isLanded) {
            refresher.recordMainlineRun(result);
            if (result.inputs() != null) {
                command.recordInputs();
            }
        }
        return result;
    }

    private static void awaitBriefly(CompletableFuture<?> result) throws GitException {
        try {
            result.handle((value, error) -> true).get(QUICK_RUN_DURATION.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw GitException.forInterrupt();
        } catch (ExecutionException | TimeoutException ignored) {
            // The caller finds the result incomplete.
        }
    }

    /** Returns the complete {@code graph}, or throws its error, which is a {@link java.util.concurrent.CancellationException} if the run was aborted. */
    private static CommandGraph getResult(CompletableFuture<CommandGraph> graph) throws IOException {
        try {
            return graph.get();
        } catch (InterruptedException e) {
            throw GitException.forInterrupt();
        } catch (ExecutionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        }
    }
}
