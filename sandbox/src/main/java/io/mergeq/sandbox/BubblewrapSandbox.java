package io.mergeq.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.config.ConfigException;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.SandboxConfig;
import io.mergeq.sandbox.MountTable.Mount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs commands with bwrap(1), in their own user, mount, process and IPC namespaces and without capabilities. They share
 * the node's network. Their home directory is a {@link CacheLayer}.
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

    /** The system directories that may hold credentials, and the number of levels to search in each. */
    private static final Map<String, Integer> PRIVATE_FILE_DEPTHS =
            Map.of("/etc", Integer.MAX_VALUE, "/usr/local/etc", Integer.MAX_VALUE, "/usr/local", 1, "/opt", 2);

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
    private final Path accountFile;
    private final Path nodeHome;
    private final Map<String, String> environment;
    private final int userId;
    private final int groupId;

    private BubblewrapSandbox(SandboxConfig config, Path dataDirectory, Map<String, String> nodeVariables)
            throws IOException {
        this.config = config;
        this.dataDirectory = dataDirectory;
        this.cacheDirectory = dataDirectory.resolve("cache");
        this.accountFile = dataDirectory.resolve("sandbox-passwd");
        this.nodeHome = Path.of(nodeVariables.getOrDefault("HOME", System.getProperty("user.home")));
        this.environment = CommandEnvironment.createVariables(
                nodeVariables, Map.of("HOME", cacheDirectory.toString(), "TMPDIR", "/tmp"), config.variables());
        PrivateFiles.createDirectories(cacheDirectory);
        this.userId = readOwnerId(cacheDirectory, "unix:uid");
        this.groupId = readOwnerId(cacheDirectory, "unix:gid");
    }

    static BubblewrapSandbox open(SandboxConfig config, Path dataDirectory, Map<String, String> nodeVariables)
            throws IOException, InterruptedException {
        Stream.concat(config.readablePaths().stream(), config.writablePaths().stream())
                .filter(Files::notExists)
                .forEach(path -> LOGGER.warn("The sandbox omits {} while it does not exist", path));
        BubblewrapSandbox sandbox = new BubblewrapSandbox(config, dataDirectory.toAbsolutePath(), nodeVariables);
        sandbox.writeAccountFile();
        sandbox.requireAvailability();
        return sandbox;
    }

    @Override
    public List<String> createCommandPrefix(
            List<Path> readablePaths, List<Path> writablePaths, Optional<CacheLayer> home) throws IOException {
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
        hideCredentials(table);

        List<String> prefix = new ArrayList<>();
        home.ifPresent(layer -> prefix.addAll(layer.createMountPrefix(cacheDirectory)));
        prefix.addAll(List.of("bwrap", "--uid", Integer.toString(userId), "--gid", Integer.toString(groupId)));
        prefix.addAll(ISOLATION_OPTIONS);
        prefix.addAll(table.toArguments());
        prefix.addAll(List.of("--ro-bind", accountFile.toString(), "/etc/passwd"));
        prefix.addAll(List.of("/bin/sh", "-c", FIRST_PROCESS_SCRIPT, "sh"));
        return prefix;
    }

    @Override
    public SecretMask getSecretMask() {
        return new SecretMask(config.variables(), environment);
    }

    @Override
    public Map<String, String> getEnvironment() {
        return environment;
    }

    /** Covers credentials that lie below a visible directory, such as those in {@code /etc/mergeq}. */
    private void hideCredentials(MountTable table) throws IOException {
        table.hidePath(dataDirectory);
        table.hidePath(nodeHome);
        table.hidePrivateFiles(nodeHome, 1);
        if (config.configFile().isPresent()) {
            Path nodeDirectory = config.configFile().get().normalize().resolveSibling("");
            table.hidePath(config.configFile().get());
            table.hidePath(nodeDirectory);
            table.hidePrivateFiles(nodeDirectory, 1);
            // A cluster's directory holds the other nodes and the administrator's token.
            table.hidePrivateFiles(nodeDirectory.resolve(".."), 1);
        }
        for (Map.Entry<String, Integer> entry : PRIVATE_FILE_DEPTHS.entrySet()) {
            table.hidePrivateFiles(Path.of(entry.getKey()), entry.getValue());
        }
    }

    /** The JVM, Bazel and ssh read the home directory from {@code /etc/passwd}, where the first matching line wins. */
    private void writeAccountFile() throws IOException {
        Files.writeString(
                accountFile,
                "%s:x:%d:%d::%s:/bin/sh\n"
                        .formatted(environment.getOrDefault("USER", "mergeq"), userId, groupId, cacheDirectory));
        Files.write(accountFile, Files.readAllBytes(Path.of("/etc/passwd")), StandardOpenOption.APPEND);
    }

    private void requireAvailability() throws IOException, InterruptedException {
        Optional<String> problem = findProblem(Optional.empty());
        String remedy = "Install the package bubblewrap on Linux, and allow this account to create user namespaces.";
        if (problem.isEmpty()) {
            LayeredCache cache = new LayeredCache(dataDirectory, "sandbox-check");
            problem = findProblem(Optional.of(cache.startLayer(origin -> false, origin -> false)));
            cache.deleteFiles();
            remedy =
                    "Its cache is an overlay file system, which needs Linux 5.11, unshare(1) with the right to create user"
                            + " namespaces, and a data directory on a local file system such as ext4 or XFS.";
        }
        if (problem.isPresent()) {
            throw new ConfigException("no sandbox is available for submitted code (" + problem.get() + "). " + remedy
                    + " To let submitted code read the cluster's credentials instead, create the cluster with '--sandbox none',"
                    + " or set 'sandbox: {type: none}' in the node's 'build' or 'repository' section");
        }
    }

    private Optional<String> findProblem(Optional<CacheLayer> home) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(createCommandPrefix(List.of(), List.of(), home));
        command.addAll(List.of("/bin/sh", "-c", ": >\"$0/file\"", cacheDirectory.toString()));
        Process process;
        try {
            process = new ProcessBuilder(command).redirectErrorStream(true).start();
        } catch (IOException e) {
            return Optional.of(command.get(0) + " is not on PATH");
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        return process.waitFor() == 0 ? Optional.empty() : Optional.of(output);
    }

    private static int readOwnerId(Path path, String attribute) throws IOException {
        int id = (Integer) Files.getAttribute(path, attribute);
        return id == 0 ? UNPRIVILEGED_ID : id;
    }
}
