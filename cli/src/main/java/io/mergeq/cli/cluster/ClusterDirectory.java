package io.mergeq.cli.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.cli.ClientOptions;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClientTls;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Credentials;
import io.mergeq.config.DirectoryMarker;
import io.mergeq.config.FileSync;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.RevocationsMarker;
import io.mergeq.config.Timings;
import io.mergeq.config.WorkerConfig;
import io.mergeq.config.WorkerCredential;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A directory with the administrator's {@code client.yaml} and one self-contained subdirectory per node. */
public record ClusterDirectory(Path root) {
    private static final String WORKER_TEMPLATE_NAME = "worker";
    private static final String AGENT_NAME = "ci";

    public ClusterDirectory {
        root = root.toAbsolutePath().normalize();
    }

    public Path getClientConfigFile() {
        return root.resolve(ClientOptions.CONFIG_FILE_NAME);
    }

    static Path getDefaultDataDirectory(Path nodeDirectory) {
        return nodeDirectory.resolve("data");
    }

    /** Returns the directories {@code ROLE-1}, {@code ROLE-2} and so on, in that order. */
    List<Path> listNodeDirectories(NodeRole role) throws IOException {
        if (!Files.isDirectory(root)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(root)) {
            return entries.filter(entry -> String.valueOf(entry.getFileName()).matches(role + "-\\d+"))
                    .sorted(Comparator.comparingInt(
                                    (Path entry) -> entry.toString().length())
                            .thenComparing(Comparator.naturalOrder()))
                    .toList();
        }
    }

    public boolean containsCoordinator() throws IOException {
        return !listNodeDirectories(NodeRole.COORDINATOR).isEmpty() && !isCreationIncomplete();
    }

    boolean containsCluster() throws IOException {
        return (Files.exists(getClientConfigFile()) && !isCreationIncomplete()) || containsCoordinator();
    }

    /** Precedes the first file of a new cluster, and deletes the nodes of an interrupted attempt. */
    void beginCreation() throws IOException {
        if (isCreationIncomplete()) {
            for (Path nodeDirectory : listAllNodeDirectories()) {
                MoreFiles.deleteRecursively(nodeDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } else if (!listAllNodeDirectories().isEmpty()) {
            // Without the marker, no later attempt deletes the directories that the operator has prepared.
            return;
        }
        PrivateFiles.replaceFile(getCreationMarker(), "");
    }

    void finishCreation() throws IOException {
        Files.deleteIfExists(getCreationMarker());
        FileSync.syncPath(root);
    }

    /** A cluster counts as complete once somebody has started one of its nodes, which creates a subdirectory. */
    private boolean isCreationIncomplete() throws IOException {
        if (Files.notExists(getCreationMarker())) {
            return false;
        }
        for (Path nodeDirectory : listAllNodeDirectories()) {
            if (MoreFiles.listFiles(nodeDirectory).stream().anyMatch(Files::isDirectory)) {
                return false;
            }
        }
        return true;
    }

    private Path getCreationMarker() {
        return root.resolve("creating");
    }

    private List<Path> listAllNodeDirectories() throws IOException {
        return Stream.concat(
                        listNodeDirectories(NodeRole.COORDINATOR).stream(),
                        listNodeDirectories(NodeRole.WORKER).stream())
                .toList();
    }

    /** Waits until no other command modifies this directory. Closing the result releases the lock. */
    FileChannel acquireLock() throws IOException {
        PrivateFiles.createDirectories(root);
        FileChannel channel = FileChannel.open(
                DirectoryMarker.CLUSTER.getFile(root), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    /** Writes the files of a local cluster whose workers cover the budget even when one of them is lost. */
    public void writeLocalCluster(ClusterDefinition definition, int workerCount) throws IOException {
        int survivorCount = Math.max(1, workerCount - 1);
        int slots = (definition.budget() + survivorCount - 1) / survivorCount;
        for (int number = 1; number <= workerCount; number++) {
            String name = NodeRole.WORKER + "-" + number;
            Path directory = root.resolve(name);
            definition
                    .createWorkerConfig(name, slots, getDefaultDataDirectory(directory))
                    .save(NodeRole.WORKER.getConfigFile(directory));
        }
        writeCluster(definition, slots);
    }

    /** Writes the files of the coordinators and the administrator, and the workers' template, which CI jobs also use. */
    void writeCluster(ClusterDefinition definition, int workerSlots) throws IOException {
        for (int index = 0; index < definition.peers().size(); index++) {
            Path directory = root.resolve(definition.peers().get(index).id());
            definition
                    .createCoordinatorConfig(index, getDefaultDataDirectory(directory))
                    .save(NodeRole.COORDINATOR.getConfigFile(directory));
        }
        Path workerDirectory = getWorkerTemplateDirectory();
        WorkerConfig worker = definition.createWorkerConfig(
                WORKER_TEMPLATE_NAME, workerSlots, getDefaultDataDirectory(workerDirectory));
        relocateWorker(
                        worker.withIdentity(
                                AGENT_NAME, definition.createToken(WorkerCredential.Kind.AGENT, AGENT_NAME)),
                        workerDirectory)
                .save(NodeRole.WORKER.getConfigFile(workerDirectory));
        writeClientConfig(definition.createClientConfig(), root);
    }

    /** Replaces the timings in the configuration file of every coordinator. */
    public void writeTimings(Timings timings) throws IOException {
        for (Path nodeDirectory : listNodeDirectories(NodeRole.COORDINATOR)) {
            Path file = NodeRole.COORDINATOR.getConfigFile(nodeDirectory);
            new ConfigEditor(file).updateCoordinator(config -> config.withTimings(timings));
        }
    }

    Path getWorkerTemplateDirectory() {
        return root.resolve(WORKER_TEMPLATE_NAME);
    }

    Path getAddedWorkerDirectory(String name) {
        return root.resolve("workers").resolve(name);
    }

    /** Returns the configuration files of the template and of every local or added worker. */
    List<Path> listWorkerConfigFiles() throws IOException {
        List<Path> directories = new ArrayList<>(listNodeDirectories(NodeRole.WORKER));
        directories.add(getWorkerTemplateDirectory());
        if (Files.isDirectory(getAddedWorkerDirectory(""))) {
            directories.addAll(MoreFiles.listFiles(getAddedWorkerDirectory("")));
        }
        return directories.stream()
                .map(NodeRole.WORKER::getConfigFile)
                .filter(Files::exists)
                .toList();
    }

    List<Credentials> loadCoordinatorCredentials() throws IOException {
        List<Credentials> credentials = new ArrayList<>();
        for (Path directory : listNodeDirectories(NodeRole.COORDINATOR)) {
            CoordinatorConfig config = CoordinatorConfig.load(NodeRole.COORDINATOR.getConfigFile(directory));
            new RevocationsMarker(config).requireRevocations();
            credentials.add(config.credentials());
        }
        return credentials;
    }

    /** Writes the self-contained directory of a worker that {@code config} derives from the template. */
    void writeAddedWorker(WorkerConfig config) throws IOException {
        Path directory = getAddedWorkerDirectory(config.name());
        Path file = NodeRole.WORKER.getConfigFile(directory);
        new ConfigEditor(file)
                .writeWorker(
                        NodeRole.WORKER.getConfigFile(getWorkerTemplateDirectory()), relocateWorker(config, directory));
    }

    /** Returns the latest issue time of the tokens of {@code workerName} in this directory. */
    OptionalLong findLatestIssueTimeMs(String workerName) throws IOException {
        return findLatestIssueTimeMs(listWorkerConfigFiles(), workerName);
    }

    static OptionalLong findLatestIssueTimeMs(List<Path> workerFiles, String workerName) {
        return workerFiles.stream()
                .filter(Files::exists)
                .flatMap(file ->
                        WorkerCredential.parseToken(
                                WorkerConfig.load(file, Optional.of(workerName)).token())
                                .stream())
                .filter(credential -> credential.subject().equals(workerName))
                .mapToLong(WorkerCredential::issuedAtMs)
                .max();
    }

    private static WorkerConfig relocateWorker(WorkerConfig config, Path directory) throws IOException {
        return config.withTls(copyTls(config.tls(), directory)).withDataDirectory(getDefaultDataDirectory(directory));
    }

    /** Writes {@code config} and its trusted certificate to {@code directory}, and returns the configuration file. */
    static Path writeClientConfig(ClientConfig config, Path directory) throws IOException {
        Path file = directory.resolve(ClientOptions.CONFIG_FILE_NAME);
        new ClientConfig(config.urls(), config.token(), copyTls(config.tls(), directory)).save(file);
        return file;
    }

    private static Optional<ClientTls> copyTls(Optional<ClientTls> tls, Path directory) throws IOException {
        if (tls.isEmpty()) {
            return tls;
        }
        Path source = tls.get().trustedCertificate();
        Path copy = directory.resolve(source.getFileName());
        PrivateFiles.replaceFile(copy, Files.readString(source));
        return Optional.of(new ClientTls(copy));
    }
}
