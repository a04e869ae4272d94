package io.mergeq.cli.simulation;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.git.targets.DeclaredGraph;
import io.mergeq.simulator.Oracle;
import io.mergeq.simulator.generator.ImportedCommit;
import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.TargetEdit;
import io.mergeq.simulator.generator.TargetGranularity;
import io.mergeq.simulator.generator.WorkloadImporter;
import io.mergeq.simulator.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code mergeq workload import}. */
@Command(
        name = "import",
        description = "Turn a git history into a workload. Order, authors, sizes and targets come from the commits;"
                + " build durations and failures are drawn.",
        sortOptions = false,
        abbreviateSynopsis = true)
final class ImportCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..1",
            paramLabel = "REPOSITORY",
            description = "The top-level directory of a local repository. Default: the current directory.")
    private Path repository = Path.of(".");

    @Option(
            names = "--revision",
            paramLabel = "REVISION",
            description = "The newest commit, or a range. Default: HEAD.")
    private String revision = "HEAD";

    @Mixin
    private GraphOptions graphOptions = new GraphOptions();

    @Option(
            names = "--target-depth",
            paramLabel = "INTEGER",
            description = "A file's target is its directory, truncated to this many components. Default: no limit.")
    private @Nullable Integer targetDepth;

    @Option(
            names = "--mean-dependencies",
            paramLabel = "NUMBER",
            description = "Choose the targets so that a change has this many dependencies on average (peak: 13)."
                    + " With a target graph, divide the history among independent copies of it.")
    private @Nullable Double meanDependencyCount;

    @Option(
            names = "--max-stack-length",
            paramLabel = "INTEGER",
            description = "Stack up to this many consecutive commits of one author. Default: 1, which forms no stacks.")
    private int maxStackLength = 1;

    @Option(
            names = "--exclude",
            paramLabel = "REGEX",
            description = "Ignore the paths that contain a match. Repeatable.")
    private List<Pattern> excludedPaths = new ArrayList<>();

    @Option(
            names = "--load",
            paramLabel = "LOAD",
            description = "The profile or description file (*.yaml) that the flags below override. Default: peak.")
    private String loadName = Profile.PEAK.toString();

    @Option(names = "--name", paramLabel = "NAME", description = "The workload's name. Default: the directory's.")
    private @Nullable String name;

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "SEEDS",
            description = "Write a workload for each of these seeds, such as 1-10, instead of --seed.")
    private List<String> seedRanges = new ArrayList<>();

    @Mixin
    private WorkloadOptions options = new WorkloadOptions();

    private @Nullable CommandSpec spec;

    @Spec
    void setSpec(CommandSpec spec) {
        this.spec = spec;
        LoadFlags.addFlags(spec, WorkloadImporter::usesParameter);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        CommandSpec command = Objects.requireNonNull(spec);
        OptionChecks.checkRange("--max-stack-length", maxStackLength, 1, 1_000);
        List<Long> seeds = seedRanges.isEmpty() ? List.of(options.seed) : SeedRanges.parseSeeds(seedRanges);
        options.checkSeedCount(seeds.size());
        Path directory = repository.toRealPath();
        DeclaredGraph graph = graphOptions.loadGraph(directory).orElse(null);
        TargetGranularity granularity = getGranularity(graph);
        LoadDescription load = WorkloadArguments.getDescription(loadName)
                .withName(Objects.requireNonNullElse(name, String.valueOf(directory.getFileName())))
                .withValues(LoadFlags.parseValues(command));
        List<Integer> requiredCounts = WorkloadArguments.reportInvalidLoad(
                load,
                () -> seeds.stream()
                        .map(seed -> WorkloadImporter.getRequiredCommitCount(load, seed))
                        .toList());
        if (requiredCounts.contains(0)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "no change arrives in the workload; raise --hours or --changes-per-hour");
        }
        // A path that has since been deleted or moved would otherwise affect every target.
        Predicate<String> isIgnoredPath = path -> isExcludedPath(path) || (graph != null && !graph.isKnownPath(path));
        List<ImportedCommit> history =
                new CommitReader(directory, isIgnoredPath).readCommits(revision, Collections.max(requiredCounts));
        if (history.isEmpty()) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "no commit of " + revision + " changes a path that is not excluded");
        }
        for (int index = 0; index < seeds.size(); index++) {
            int requiredCount = requiredCounts.get(index);
            List<ImportedCommit> commits = history.subList(Math.max(0, history.size() - requiredCount), history.size());
            Workload workload =
                    WorkloadImporter.importCommits(commits, granularity, load, seeds.get(index), maxStackLength);
            options.writeWorkload(workload, command.commandLine().getOut());
            printSummary(command.commandLine().getErr(), workload, commits, requiredCount);
        }
        return ExitStatus.SUCCESS;
    }

    private boolean isExcludedPath(String path) {
        return excludedPaths.stream().anyMatch(pattern -> pattern.matcher(path).find());
    }

    private TargetGranularity getGranularity(@Nullable DeclaredGraph graph) {
        if (meanDependencyCount != null && (!Double.isFinite(meanDependencyCount) || meanDependencyCount < 0)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "--mean-dependencies must be finite and at least 0, got " + meanDependencyCount);
        }
        if (targetDepth != null && (meanDependencyCount != null || graph != null)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "--target-depth and " + (graph == null ? "--mean-dependencies" : "a target graph")
                            + " are mutually exclusive");
        }
        if (graph != null) {
            Map<String, TargetEdit> editsByCommit = new HashMap<>();
            return new TargetGranularity.Graph(
                    commit -> editsByCommit.computeIfAbsent(commit.id(), id -> GraphOptions.findEdit(graph, commit)),
                    meanDependencyCount);
        } else if (meanDependencyCount != null) {
            return new TargetGranularity.MeanDependencies(meanDependencyCount);
        } else if (targetDepth != null && targetDepth < 0) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "--target-depth must be at least 0, got " + targetDepth);
        }
        return new TargetGranularity.DirectoryDepth(Objects.requireNonNullElse(targetDepth, Integer.MAX_VALUE));
    }

    private static void printSummary(
            PrintWriter errors, Workload workload, List<ImportedCommit> commits, int requiredCount) {
        errors.printf(
                Locale.ROOT,
                "Imported %d commits by %d authors: %d targets, %.1f dependencies per change.%n",
                commits.size(),
                commits.stream().map(ImportedCommit::author).distinct().count(),
                workload.changes().stream()
                        .flatMap(change -> change.targets().stream())
                        .distinct()
                        .count(),
                Oracle.computeMeanDependencyCount(workload));
        if (commits.size() < requiredCount) {
            errors.println("The workload ends early: --hours at this rate needs " + requiredCount + " commits.");
        }
        long drawnSizeCount = commits.stream()
                .filter(commit -> commit.linesChanged().isEmpty())
                .count();
        if (drawnSizeCount > 0) {
            errors.println(
                    "The sizes of " + drawnSizeCount + " commits were drawn, because file contents are missing.");
        }
    }
}
