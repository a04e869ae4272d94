package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import io.mergeq.config.shell.ShellScript;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.sandbox.CacheLayer;
import io.mergeq.sandbox.CompilerCacheExchange;
import io.mergeq.sandbox.FileTrees;
import io.mergeq.sandbox.Sandbox;
import io.mergeq.sandbox.SecretMask;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The directory, cache, sandbox and process marker that one build at a time uses. */
final class Workspace {
    private static final int MAX_REPORT_FILE_BYTES = 64 << 10;

    private final Path directory;
    private final ProcessMarker marker;
    private final CheckoutKey key;
    private final SlotCaches caches;
    private final int index;
    private @Nullable WorkerRepository repository;
    private @Nullable Checkout checkout;
    private @Nullable CacheLayer layer;
    private CompilerCacheExchange.@Nullable Storage compilerStorage;
    private List<String> targets = List.of();
    private boolean rerunsTests;
    private boolean hasFiles = true;
    private Map<String, String> homeVariables = Map.of();
    private Map<String, String> checkVariables = Map.of();
    private CompletableFuture<?> task = CompletableFuture.allOf();

    Workspace(Path directory, ProcessMarker marker, SlotCaches caches, CheckoutKey key, int index) {
        this.directory = directory;
        this.marker = marker;
        this.caches = caches;
        this.key = key;
        this.index = index;
    }

    CheckoutKey getKey() {
        return key;
    }

    /** Returns the number that distinguishes the workspaces of one key. */
    int getIndex() {
        return index;
    }

    ProcessMarker getMarker() {
        return marker;
    }

    Path getCheckoutDirectory() {
        return directory.resolve("checkout");
    }

    Path getScriptFile() {
        return getBuildDirectory().resolve("command");
    }

    /** Returns the file that exists once the sandbox has been set up and the command is about to start. */
    Path getStartFile() {
        return getBuildDirectory().resolve("started");
    }

    List<String> createSandboxPrefix() throws IOException {
        List<Path> readablePaths = new ArrayList<>(getCheckout().listObjectDirectories());
        // Bash reads its script incrementally, so a change could otherwise remove the remaining lines.
        readablePaths.add(getScriptFile());
        List<Path> writablePaths =
                new ArrayList<>(List.of(getCheckoutDirectory(), getBuildDirectory(), getReportDirectory()));
        if (!homeVariables.isEmpty()) {
            writablePaths.add(getLinkedHomeDirectory());
        }
        if (compilerStorage != null) {
            readablePaths.addAll(compilerStorage.importDirectories());
            writablePaths.add(compilerStorage.exportDirectory());
        }
        return getSandbox().createCommandPrefix(readablePaths, writablePaths, Optional.of(getLayer()));
    }

    SecretMask getSecretMask() {
        return getSandbox().getSecretMask();
    }

    Map<String, String> getSandboxEnvironment() {
        Map<String, String> variables = new HashMap<>(getSandbox().getEnvironment());
        if (compilerStorage != null) {
            compilerStorage.addVariables(variables);
        }
        if (rerunsTests) {
            variables.putAll(checkVariables);
            variables.putAll(homeVariables);
        }
        return variables;
    }

    Path getTargetsFile() {
        return getBuildDirectory().resolve("targets");
    }

    Path getQuarantinedTestsFile() {
        return getBuildDirectory().resolve("quarantined-tests");
    }

    Path getQuarantinedTargetsFile() {
        return getBuildDirectory().resolve("quarantined-targets");
    }

    Path getFailedTargetsFile() {
        return getBuildDirectory().resolve("failed-targets");
    }

    Path getErrorLocationsFile() {
        return getBuildDirectory().resolve("error-locations");
    }

    /** Returns a directory that is a mount point in the sandbox, so that the command cannot replace it. */
    Path getReportDirectory() {
        return directory.resolve("test-reports");
    }

    /** Returns a path that the command cannot reach. */
    Path getReportLink() {
        return directory.resolve("report-link");
    }

    /**
     * Runs {@code step} on {@code threads}, and returns its result, or nothing once a stop is requested. The step then
     * continues, because an interrupted checkout could not be reused, and {@link #runWhenIdle} waits for it.
     */
    <T> Optional<T> runStep(Executor threads, BuildControl control, Callable<T> step)
            throws IOException, InterruptedException {
        if (control.isStopRequested()) {
            return Optional.empty();
        }
        CompletableFuture<T> result = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return step.call();
                    } catch (Exception e) {
                        throw new CompletionException(e);
                    }
                },
                threads);
        task = result;
        try {
            return control.awaitCompletion(result) ? Optional.of(result.join()) : Optional.empty();
        } catch (CompletionException e) {
            Throwable cause = Objects.requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfInstanceOf(cause, InterruptedException.class);
            Throwables.throwIfUnchecked(cause);
            throw e;
        }
    }

    /** Runs {@code action} once the latest step has ended. */
    @SuppressWarnings("FutureReturnValueIgnored") // The step's build has already handled or abandoned its result.
    void runWhenIdle(Runnable action) {
        task.whenComplete((value, error) -> action.run());
    }

    /** Begins a build of {@code newRepository}, whose mirror is the same in every call. See {@link Checkout#startCleaning}. */
    void startCleaning(WorkerRepository newRepository) throws IOException {
        repository = newRepository;
        // A later process finds the cache and the mirror through this directory.
        Files.createDirectories(directory);
        if (checkout == null) {
            checkout = new Checkout(
                    getCheckoutDirectory(), directory.resolve("git"), newRepository.mirror(), newRepository.primary());
        }
        checkout.startCleaning();
    }

    /** Selects the cached files that the next build sees. It precedes {@link #prepareBuild}. */
    void prepareCache(BuildOrigins origins, boolean isMainlineCheck) throws IOException, InterruptedException {
        hasFiles = true;
        layer = caches.startLayer(index, origins);
        compilerStorage = getSandbox().isolatesHome() ? caches.openCompilerStorage(index, origins) : null;
        rerunsTests = isMainlineCheck;
        homeVariables = Map.of();
        if (rerunsTests) {
            TestResultCaches.addSettings(layer);
            homeVariables = TestResultCaches.linkSharedHome(getSandbox(), getLinkedHomeDirectory());
        }
    }

    /** Returns whether the latest command was a check of the mainline that may have taken results from {@link UnknownCaches}. */
    boolean mayHaveUsedCachedResults() throws IOException {
        return rerunsTests
                && getSandbox().isHomeLayered()
                && !UnknownCaches.listPaths(getLayer()).isEmpty();
    }

    /** Follows {@link #prepareCache}. The build's cache must not be retained. */
    void hideUnknownCaches() throws IOException, InterruptedException {
        UnknownCaches.hidePaths(getLayer());
    }

    /** Keeps what the passed build wrote to its home directory, for use once its code has landed. */
    void retainCache(BuildOrigins origins) throws InterruptedException {
        compilerStorage = null;
        try {
            if (rerunsTests) {
                TestResultCaches.removeSettings(getLayer());
            }
            caches.retainLayer(index, getLayer(), origins);
        } catch (IOException e) {
            LoggerFactory.getLogger(Workspace.class).warn("Discarding the cached files of a build: {}", e.toString());
        }
    }

    /** Ends a build. Unless {@link #retainCache} was called, no later build sees what it compiled. */
    void releaseCache() {
        if (compilerStorage != null) {
            caches.withdrawCompilerStorage(compilerStorage);
            compilerStorage = null;
        }
    }

    /** Deletes the checkout and the cache, which the next build creates again. No build or step may be using them. */
    void evictFiles() throws InterruptedException {
        hasFiles = false;
        try {
            if (checkout != null) {
                checkout.deleteFiles();
            }
            caches.evictCache(index);
            FileTrees.deletePaths(directory);
        } catch (IOException e) {
            LoggerFactory.getLogger(Workspace.class).warn("Cannot evict the files of {}: {}", directory, e.toString());
        }
    }

    /** Returns false if no build has run since {@link #evictFiles}. */
    boolean mayHaveFiles() {
        return hasFiles;
    }

    /** Removes what the previous build left, checks out the tip of {@code commits} and writes the input files. */
    void prepareBuild(BuildCommits commits, String command, BuildRequest request)
            throws IOException, InterruptedException {
        targets = request.targets();
        getCheckout().resetToCommit(commits, request.source(), rerunsTests);
        if (rerunsTests) {
            checkVariables = TestResultCaches.createVariables(getSandbox().getEnvironment(), command, getCheckout());
        }
        FileTrees.deletePaths(getBuildDirectory(), getReportDirectory());
        Files.createDirectories(getReportDirectory());
        Files.createDirectories(getBuildDirectory());
        Files.writeString(
                getScriptFile(), ShellScript.formatProgramExport(command) + ShellScript.createJobScript(command));
        Files.write(getTargetsFile(), targets);
        Files.write(getQuarantinedTestsFile(), addUnmaskedNames(request.quarantinedTests()));
        Files.write(getQuarantinedTargetsFile(), addUnmaskedNames(request.listQuarantinedPairs()));
        Files.createFile(getFailedTargetsFile());
        Files.createFile(getErrorLocationsFile());
    }

    /**
     * Returns no target if a name contains the value of a configured variable and is not one of the build's own targets. That
     * name may be a secret, and a masked or omitted name would attribute the failure to other targets.
     */
    List<String> readFailedTargets() throws IOException {
        List<String> names = readLines(getFailedTargetsFile());
        SecretMask mask = getSecretMask();
        return names.stream().allMatch(name -> mask.maskText(name).equals(name) || targets.contains(name))
                ? names
                : List.of();
    }

    /** An unreadable file counts as empty, because hints must not change a build's result. */
    List<ErrorLocation> readErrorLocations() {
        try {
            return readLines(getErrorLocationsFile()).stream()
                    .map(line -> ErrorLocation.parseLocation(line, getCheckoutDirectory()))
                    .toList();
        } catch (IOException e) {
            LoggerFactory.getLogger(Workspace.class).warn("Ignoring the error locations of a build: {}", e.toString());
            return List.of();
        }
    }

    /** Users see the masked name of a test, whereas the command compares the original one. */
    private List<String> addUnmaskedNames(List<String> tests) {
        return Stream.concat(tests.stream(), tests.stream().map(getSecretMask()::unmaskText))
                .distinct()
                .toList();
    }

    /** Returns the distinct lines that lie completely within the first 64 KiB of {@code file}. */
    private static List<String> readLines(Path file) throws IOException {
        if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            return List.of();
        }
        try (InputStream stream = Files.newInputStream(file)) {
            String text = new String(stream.readNBytes(MAX_REPORT_FILE_BYTES), UTF_8).replace("\uFEFF", "");
            String completeLines = stream.read() < 0 ? text : text.substring(0, text.lastIndexOf('\n') + 1);
            return completeLines
                    .lines()
                    .map(String::strip)
                    .filter(line -> !line.isEmpty())
                    .distinct()
                    .toList();
        }
    }

    private Checkout getCheckout() {
        return Objects.requireNonNull(checkout);
    }

    private Sandbox getSandbox() {
        return Objects.requireNonNull(repository).sandbox();
    }

    private CacheLayer getLayer() {
        return Objects.requireNonNull(layer);
    }

    private Path getLinkedHomeDirectory() {
        return directory.resolve("home");
    }

    private Path getBuildDirectory() {
        return directory.resolve("build");
    }
}
