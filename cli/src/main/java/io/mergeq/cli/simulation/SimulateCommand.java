package io.mergeq.cli.simulation;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.ProgressReporter;
import io.mergeq.planner.Policy;
import io.mergeq.simulator.Oracle;
import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.workload.JsonLinesWriter;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code mergeq simulate}. */
@Command(
        name = "simulate",
        description = "Run workloads in virtual time, and compare policies and budgets.",
        sortOptions = false,
        abbreviateSynopsis = true)
public final class SimulateCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "WORKLOAD",
            completionCandidates = WorkloadArguments.ProfileNames.class,
            description = "A workload file, a description file (*.yaml) or a profile: ${COMPLETION-CANDIDATES}.")
    private List<String> workloadNames = new ArrayList<>();

    @Option(
            names = "--policy",
            split = ",",
            paramLabel = "NAME",
            completionCandidates = PolicyNames.class,
            description = "The policies to run: ${COMPLETION-CANDIDATES}. The first is the default.")
    private List<String> policyNames = new ArrayList<>();

    @Option(
            names = "--budget",
            split = ",",
            paramLabel = "N",
            description = "The budgets to run. Default: the workload's.")
    private List<Integer> budgets = new ArrayList<>();

    @Option(
            names = {"--seeds", "--seed"},
            split = ",",
            paramLabel = "RANGE",
            description = "The seeds of generated workloads, such as 1-10 or 3,7. Default: 1.")
    private List<String> seedRanges = new ArrayList<>();

    /** Read by {@link LoadFlags#parseValues}. */
    @Option(names = "--hours", paramLabel = "NUMBER", description = "The length of generated workloads.")
    @Nullable
    String hours;

    /** Read by {@link LoadFlags#parseValues}. */
    @Option(
            names = "--changes-per-hour",
            paramLabel = "NUMBER",
            description = "The arrival rate of generated workloads.")
    @Nullable
    String changesPerHour;

    @Option(names = "--events", paramLabel = "FILE", description = "Write the event log of a single run to FILE.")
    private @Nullable Path eventsFile;

    @Option(names = "--check", description = "Check each run's event log against the promises.")
    private boolean checksPromises;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        for (int budget : budgets) {
            requireUsage(budget >= 1, "--budget: value must be at least 1, got " + budget);
        }
        List<Scenario> scenarios =
                workloadNames.stream().flatMap(this::createScenarios).toList();
        if (eventsFile != null) {
            checkEventsOption(eventsFile, scenarios);
        }
        List<ScenarioResult> results;
        try (JsonLinesWriter eventWriter = eventsFile == null ? null : JsonLinesWriter.createFile(eventsFile);
                ProgressReporter progress = ProgressReporter.forStandardError()) {
            results = new ScenarioRunner(scenarios, progress, eventWriter, checksPromises).runScenarios();
        }
        if (output.isJson()) {
            results.forEach(output::printJson);
        } else {
            ResultTable.printResults(results, output.getWriter());
        }
        results.forEach(SimulateCommand::requireSuccess);
        return ExitStatus.SUCCESS;
    }

    private Stream<Scenario> createScenarios(String name) {
        Map<LoadParameter, Double> overrides = LoadFlags.parseValues(Objects.requireNonNull(spec));
        Optional<LoadDescription> description = WorkloadArguments.findDescription(name);
        if (description.isPresent()) {
            LoadDescription load = description.get().withValues(overrides);
            List<Long> seeds = seedRanges.isEmpty() ? List.of(1L) : SeedRanges.parseSeeds(seedRanges);
            return combineOptions(
                    name,
                    load.getInteger(LoadParameter.BUDGET),
                    seeds.stream()
                            .<Supplier<Workload>>map(seed -> () -> WorkloadArguments.generateWorkload(load, seed))
                            .toList());
        }
        if (Files.notExists(Path.of(name))) {
            throw WorkloadArguments.createUnknownNameError(name, "an existing file");
        }
        requireUsage(
                overrides.isEmpty() && seedRanges.isEmpty(),
                "--seeds, --hours and --changes-per-hour apply to profiles and descriptions, not to the file " + name);
        Workload workload = WorkloadFile.readWorkload(Path.of(name));
        return combineOptions(name, workload.header().budget(), List.of(() -> workload));
    }

    private Stream<Scenario> combineOptions(String name, int defaultBudget, List<Supplier<Workload>> workloads) {
        Stream.Builder<Scenario> scenarios = Stream.builder();
        for (String policyName : policyNames.isEmpty() ? List.of(Policy.DEFAULT.toString()) : policyNames) {
            Policy policy = Policy.findByName(policyName).orElse(null);
            requireUsage(
                    policy != null || policyName.equals(Oracle.NAME),
                    "--policy: expected one of " + String.join(", ", new PolicyNames()) + ", got '" + policyName + "'");
            for (int budget : budgets.isEmpty() ? List.of(defaultBudget) : budgets) {
                scenarios.add(new Scenario(name, policy, budget, workloads));
            }
        }
        return scenarios.build();
    }

    private static void checkEventsOption(Path file, List<Scenario> scenarios) throws IOException {
        Scenario scenario = scenarios.get(0);
        requireUsage(
                scenarios.size() == 1 && scenario.workloads().size() == 1,
                "--events needs exactly one workload, policy, budget and seed");
        requireUsage(scenario.policy() != null, "--events: the oracle runs no queue, so it has no event log");
        Path input = Path.of(scenario.workloadName());
        requireUsage(
                Files.notExists(input) || !OptionChecks.isSameFile(file, input),
                "--events would overwrite the input file " + input);
    }

    private static void requireSuccess(ScenarioResult result) {
        for (ScenarioResult.Run run : result.runs()) {
            if (run.error() != null) {
                throw new CommandException(
                        ExitStatus.NEGATIVE_RESULT,
                        "%s, policy %s, budget %d, seed %d: %s"
                                .formatted(
                                        result.workload(), result.policy(), result.budget(), run.seed(), run.error()));
            }
        }
    }

    private static void requireUsage(boolean condition, String message) {
        if (!condition) {
            throw new CommandException(ExitStatus.USAGE_ERROR, message);
        }
    }

    /** The values of {@code --policy}, the default first. */
    static final class PolicyNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            Stream<Policy> policies = Stream.concat(Stream.of(Policy.DEFAULT), Arrays.stream(Policy.values()));
            return Stream.concat(policies.distinct().map(Policy::toString), Stream.of(Oracle.NAME))
                    .iterator();
        }
    }
}
