package io.mergeq.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.config.ConfigException;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.SandboxConfig;
import io.mergeq.config.SandboxConfig.Network;
import io.mergeq.sandbox.MountTable.Mount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs commands with bwrap(1), in their own user, mount, process and IPC namespaces and without capabilities. Their
 * network is by default a {@link NetworkNamespace}, and their home directory is a {@link CacheLayer}.
 */
final class BubblewrapSandbox implements Sandbox {
    private static final Logger LOGGER = LoggerFactory.getLogger(BubblewrapSandbox.class);

    private static final List<String> ISOLATION_OPTIONS = List.of(
            "--unshare-user",
            "--unshare-pid",
            "--unshare-ipc",
            "--cap-drop",
            "ALL",
            "--new-session",
            "--die-with-parent");

    /**
     * The resolver's file is often a link to {@code /run}. Bubblewrap leaves {@code /proc/sys} writable, which matters if
     * the node runs as root.
     */
    private static final List<String> SYSTEM_PATHS = List.of(
            "/usr",
            "/bin",
            "/sbin",
            "/lib",
            "/lib32",
            "/lib64",
            "/opt",
            "/nix/store",
            "/etc",
            "/etc/resolv.conf",
            "/sys",
            "/proc/sys");

    private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");

    /** Replaces id 0 in the sandbox, because programs such as tar expect root to have capabilities. */
    private static final int UNPRIVILEGED_ID = 1000;

    /**
     * The sandbox ends with its first process. After SIGTERM, that process therefore waits for all others, so that they
     * can clean up. The command has a session of its own, and the shell's messages about it are discarded.
     */
    private static final String FIRST_PROCESS_SCRIPT = """
            trap 'while kill -s 0 -- -1; do sleep 0.02; done' TERM
            exec 3>&2 2>/dev/null
            (exec setsid "$@" 2>&3 3>&-)
            exit""";

    private final SandboxConfig config;
    private final Path dataDirectory;
    private final Path cacheDirectory;
    private final Path nodeHome;
    private final Map<String, String> nodeVariables;
    private final Map<String, String> environment;
    private final int userId;
    private final int groupId;
    private final HiddenPaths hiddenPaths;
    private final List<String> systemFileOptions;

    /** Writes the system files unless {@code systemFileOptions} names them, because running commands have them mounted. */
    private BubblewrapSandbox(
            SandboxConfig config,
            Path dataDirectory,
            Map<String, String> nodeVariables,
            @Nullable List<String> systemFileOptions)
            throws IOException {
        this.nodeVariables = nodeVariables;
        this.config = config;
        this.dataDirectory = dataDirectory;
        this.cacheDirectory = dataDirectory.resolve("cache");
        this.nodeHome = Path.of(nodeVariables.getOrDefault("HOME", System.getProperty("user.home")));
        this.environment = CommandEnvironment.createVariables(
                nodeVariables, Map.of("HOME", cacheDirectory.toString(), "TMPDIR", "/tmp"), config.variables());
        PrivateFiles.createDirectories(cacheDirectory);
        this.userId = readOwnerId(cacheDirectory, "unix:uid");
        this.groupId = readOwnerId(cacheDirectory, "unix:gid");
        this.hiddenPaths =
                new HiddenPaths(config, dataDirectory, nodeHome, Toolchain.listDirectories(environment, nodeHome));
        this.systemFileOptions = systemFileOptions == null ? writeSystemFiles() : systemFileOptions;
    }

    static BubblewrapSandbox open(SandboxConfig config, Path dataDirectory, Map<String, String> nodeVariables)
            throws IOException, InterruptedException {
        Stream.concat(config.readablePaths().stream(), config.writablePaths().stream())
                .filter(Files::notExists)
                .forEach(path -> LOGGER.warn("The sandbox omits {} while it does not exist", path));
        BubblewrapSandbox sandbox = new BubblewrapSandbox(config, dataDirectory.toAbsolutePath(), nodeVariables, null);
        sandbox.requireAvailability();
        RunningBuilds.awaitBuildsThatSee(dataDirectory, FIRST_PROCESS_SCRIPT);
        return sandbox;
    }

    @Override
    public List<String> createCommandPrefix(
            List<Path> readablePaths, List<Path> writablePaths, Optional<CacheLayer> home) throws IOException {
        return createCommandPrefix(createMountTable(readablePaths, writablePaths, home), home, config.network());
    }

    @Override
    public List<String> createRelocatingPrefix(Path directory, Path mountPoint, CacheLayer home) throws IOException {
        MountTable table = createMountTable(List.of(), List.of(mountPoint), Optional.of(home));
        table.setSource(mountPoint, directory);
        return createCommandPrefix(table, Optional.of(home), config.network());
    }

    private MountTable createMountTable(List<Path> readablePaths, List<Path> writablePaths, Optional<CacheLayer> home)
            throws IOException {
        MountTable table = new MountTable();
        for (Path path : Iterables.concat(
                Toolchain.listDirectories(environment, nodeHome), Lists.transform(SYSTEM_PATHS, Path::of))) {
            table.addMount(path, Mount.READABLE);
        }
        table.addMount(Path.of("/proc"), Mount.PROCESSES);
        table.addMount(Path.of("/dev"), Mount.DEVICES);
        table.addMount(Path.of("/tmp"), Mount.TEMPORARY);
        table.addMount(Path.of("/var/tmp"), Mount.TEMPORARY);
        for (Path path : Iterables.concat(config.readablePaths(), readablePaths)) {
            table.addMount(path, Mount.READABLE);
        }
        // An operator may have deleted the mount point.
        PrivateFiles.createDirectories(cacheDirectory);
        table.addMount(cacheDirectory, home.isPresent() ? Mount.WRITABLE : Mount.TEMPORARY);
        for (Path path : Iterables.concat(config.writablePaths(), writablePaths)) {
            table.addMount(path, Mount.WRITABLE);
        }
        hiddenPaths.hidePaths(table);
        return table;
    }

    private List<String> createCommandPrefix(MountTable table, Optional<CacheLayer> home, Network network) {
        List<String> prefix = new ArrayList<>();
        if (network == Network.ISOLATED) {
            prefix.addAll(NetworkNamespace.createCommandPrefix());
        }
        home.ifPresent(layer -> prefix.addAll(layer.createMountPrefix(cacheDirectory)));
        prefix.addAll(List.of("bwrap", "--uid", Integer.toString(userId), "--gid", Integer.toString(groupId)));
        prefix.addAll(ISOLATION_OPTIONS);
        prefix.addAll(
                switch (network) {
                    case ISOLATED -> List.of("--sync-fd", NetworkNamespace.LIFETIME_DESCRIPTOR);
                    case NONE -> List.of("--unshare-net");
                    case HOST -> List.of();
                });
        prefix.addAll(table.toArguments());
        prefix.addAll(systemFileOptions);
        prefix.addAll(List.of("/bin/sh", "-c", FIRST_PROCESS_SCRIPT, "sh"));
        return prefix;
    }

    @Override
    public void prefetchHiddenPaths() {
        hiddenPaths.prefetchPaths();
    }

    @Override
    public Sandbox replaceAdditions(SandboxConfig additions) throws IOException {
        return new BubblewrapSandbox(config.withAdditions(additions), dataDirectory, nodeVariables, systemFileOptions);
    }

    @Override
    public boolean isHomeLayered() {
        return cacheDirectory.toString().equals(environment.get("HOME"));
    }

    @Override
    public SecretMask getSecretMask() {
        return new SecretMask(config.variables(), environment);
    }

    @Override
    public Map<String, String> getEnvironment() {
        return environment;
    }

    /** Returns the files in {@code /etc} that the sandbox extends, and the first line of each, which takes precedence. */
    private Map<String, String> createFirstLines() throws IOException {
        // The JVM, Bazel and ssh read the home directory from this file.
        Map<String, String> lines = new HashMap<>(Map.of(
                "passwd",
                "%s:x:%d:%d::%s:/bin/sh\n"
                        .formatted(environment.getOrDefault("USER", "mergeq"), userId, groupId, cacheDirectory)));
        if (config.network() != Network.HOST && Files.exists(HOST_NAME_FILE)) {
            // A test that listens on the machine's name needs an address of its own namespace.
            lines.put("hosts", "127.0.1.1 " + Files.readString(HOST_NAME_FILE));
        }
        if (config.network() == Network.ISOLATED) {
            lines.put("resolv.conf", NetworkNamespace.RESOLVER_LINE);
        }
        return lines;
    }

    /** Writes the sandbox's versions of files in {@code /etc}, and returns the options of bwrap(1) that mount them. */
    private List<String> writeSystemFiles() throws IOException {
        List<String> options = new ArrayList<>();
        for (Map.Entry<String, String> entry : createFirstLines().entrySet()) {
            Path original = Path.of("/etc", entry.getKey());
            if (Files.exists(original)) {
                Path copy = Files.writeString(dataDirectory.resolve("sandbox-" + entry.getKey()), entry.getValue());
                Files.write(copy, Files.readAllBytes(original), StandardOpenOption.APPEND);
                options.addAll(List.of(
                        "--ro-bind", copy.toString(), original.toRealPath().toString()));
            }
        }
        return List.copyOf(options);
    }

    private void requireAvailability() throws IOException, InterruptedException {
        LayeredCache cache = new LayeredCache(dataDirectory, "sandbox-check");
        Optional<String> problem =
                findProblem(Optional.of(cache.startLayer(origin -> false, origin -> false)), config.network());
        cache.deleteFiles();
        if (problem.isEmpty()) {
            return;
        }
        Optional<String> basicProblem = findProblem(Optional.empty(), Network.HOST);
        if (basicProblem.isPresent()) {
            throw createRefusal(
                    basicProblem.get(),
                    "Install the package bubblewrap on Linux, and allow this account to create user namespaces.");
        }
        if (findProblem(Optional.empty(), config.network()).isPresent()) {
            throw new ConfigException("cannot give submitted code a network of its own (" + problem.get()
                    + "). Install the packages slirp4netns and iproute2, and allow this account to read and write"
                    + " /dev/net/tun and to create network namespaces. Two settings need neither the packages nor the"
                    + " device: '--sandbox-network none' gives commands only a loopback interface, and '--sandbox-network"
                    + " host' lets them share ports and reach this machine's local services. For an existing cluster, set"
                    + " 'sandbox: {network: none}' or 'host' in the node's 'build' or 'repository' section");
        }
        throw createRefusal(
                problem.get(),
                "Its cache is an overlay file system, which needs Linux 5.11, unshare(1) with the right to create user"
                        + " namespaces, and a data directory on a local file system such as ext4 or XFS.");
    }

    private static ConfigException createRefusal(String problem, String remedy) {
        return new ConfigException("no sandbox is available for submitted code (" + problem + "). " + remedy
                + " To let submitted code read the cluster's credentials instead, create the cluster with '--sandbox none',"
                + " or set 'sandbox: {type: none}' in the node's 'build' or 'repository' section");
    }

    private Optional<String> findProblem(Optional<CacheLayer> home, Network network)
            throws IOException, InterruptedException {
        List<String> command =
                new ArrayList<>(createCommandPrefix(createMountTable(List.of(), List.of(), home), home, network));
        command.addAll(List.of("/bin/sh", "-c", ": >\"$0/file\"", cacheDirectory.toString()));
        Process process;
        try {
            process = new ProcessBuilder(command).redirectErrorStream(true).start();
        } catch (IOException e) {
            return Optional.of(command.get(0) + " is not on PATH");
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        return process.waitFor() == 0 ? Optional.empty() : Optional.of(output.replace("\n", "; "));
    }

    private static int readOwnerId(Path path, String attribute) throws IOException {
        int id = (Integer) Files.getAttribute(path, attribute);
        return id == 0 ? UNPRIVILEGED_ID : id;
    }
}
