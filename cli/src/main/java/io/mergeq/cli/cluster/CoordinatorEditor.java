package io.mergeq.cli.cluster;

import com.google.common.io.MoreFiles;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.CertificateAuthority;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClientTls;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.DirectoryMarker;
import io.mergeq.config.HostPort;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.config.NotificationsFile;
import io.mergeq.config.Peer;
import io.mergeq.config.PrivateFiles;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RevocationsMarker;
import io.mergeq.config.ServerTls;
import io.mergeq.config.WorkerConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes the files in a cluster's directory follow a change of its coordinators. The caller holds the directory's lock. */
final class CoordinatorEditor {
    private static final String REMOVED_SUFFIX = ".removed";
    private static final Pattern DIRECTORY_NAME =
            Pattern.compile(NodeRole.COORDINATOR + "-(\\d{1,9})(" + Pattern.quote(REMOVED_SUFFIX) + ")?");

    private static final Pattern LOG_NAME = Pattern.compile(".*\\.log(\\.\\d+)?");

    private final ClusterDirectory directory;
    private final Map<Path, CoordinatorConfig> coordinators = new LinkedHashMap<>();
    private final Map<Path, WorkerConfig> workers = new LinkedHashMap<>();
    private final Map<Path, ClientConfig> clients = new LinkedHashMap<>();
    private final CoordinatorConfig firstCoordinator;
    private int skippedNameCount;

    /** Loads every file, so that an invalid one is reported before anything changes. */
    CoordinatorEditor(ClusterDirectory directory) throws IOException {
        this.directory = directory;
        directory.listNodeDirectories(NodeRole.COORDINATOR).stream()
                .map(NodeRole.COORDINATOR::getConfigFile)
                .forEach(file -> coordinators.put(file, CoordinatorConfig.load(file)));
        directory
                .listWorkerConfigFiles()
                .forEach(file -> workers.put(file, WorkerConfig.load(file, Optional.of("unused"))));
        listClientConfigFiles().forEach(file -> clients.put(file, ClientConfig.load(file)));
        firstCoordinator = coordinators.values().iterator().next();
    }

    QueueClient createClient() {
        return new QueueClient(ClientConfig.load(directory.getClientConfigFile()));
    }

    boolean isLocalCluster() {
        return firstCoordinator.tls().isEmpty();
    }

    /** Returns whether {@code name} is a coordinator, or one whose replacement was interrupted. */
    boolean isReplaceable(String name) throws IOException {
        return listNames().contains(name)
                || (Files.exists(directory.root().resolve(name + REMOVED_SUFFIX))
                        && MoreFiles.listFiles(directory.root()).stream()
                                .anyMatch(entry -> String.valueOf(entry.getFileName())
                                        .matches(NodeRole.COORDINATOR + "-\\d+\\.tmp")));
    }

    List<String> listNames() {
        return coordinators.values().stream().map(CoordinatorConfig::nodeId).toList();
    }

    /** Returns the URLs at which the files of the coordinators and the administrator expect a coordinator. */
    List<URI> listUrls() {
        return Stream.concat(
                        ClientConfig.load(directory.getClientConfigFile()).urls().stream(),
                        coordinators.values().stream().map(config -> config.getHttpUrl(config.getSelf())))
                .distinct()
                .toList();
    }

    /** Makes {@link #defineCoordinator} choose a later name, because the cluster has removed one whose directory is gone. */
    void skipName() {
        skippedNameCount++;
    }

    private Path getStagingDirectory(String name) {
        return directory.root().resolve(name + ".tmp");
    }

    /** Chooses the name and the ports of a new coordinator. The name stays the same until its directory exists. */
    Peer defineCoordinator(String host, Optional<Integer> basePort, List<String> removedNames) throws IOException {
        // The new coordinator gets the files of the first, but not its data directory.
        new RevocationsMarker(firstCoordinator).requireRevocations();
        if (isLocalCluster() && !host.equals(HostPort.LOOPBACK_HOST)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "--host must be " + HostPort.LOOPBACK_HOST + ", because this cluster has no TLS");
        }
        if (basePort.orElse(0) >= HostPort.MAX_PORT) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "--base-port must be less than " + HostPort.MAX_PORT);
        }
        String name = NodeRole.COORDINATOR + "-" + (findHighestNumber() + 1 + skippedNameCount);
        // An interrupted command may have written this peer already.
        List<HostPort> usedAddresses = firstCoordinator.peers().stream()
                .filter(peer -> !peer.id().equals(name) && !removedNames.contains(peer.id()))
                .flatMap(peer -> Stream.of(peer.httpAddress(), peer.grpcAddress()))
                .toList();
        Stream<Integer> defaultPorts = isLocalCluster()
                ? Stream.generate(() -> LoopbackPorts.findFreeRange(ClusterDefinition.PORTS_PER_COORDINATOR))
                : Stream.iterate(
                        firstCoordinator.getSelf().httpAddress().port(),
                        port -> port + ClusterDefinition.PORTS_PER_COORDINATOR);
        return basePort.map(Stream::of)
                .orElse(defaultPorts.limit(usedAddresses.size() + 1L))
                .map(port -> new Peer(name, new HostPort(host, port + 1), new HostPort(host, port)))
                .filter(peer ->
                        !usedAddresses.contains(peer.httpAddress()) && !usedAddresses.contains(peer.grpcAddress()))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        ExitStatus.USAGE_ERROR, "--base-port and the next port must differ from " + usedAddresses));
    }

    /** Returns the directory of {@code added}, which is a copy of another coordinator's without its data and logs. */
    Path addCoordinator(Peer added, List<String> removedNames) throws IOException {
        Path staging = getStagingDirectory(added.id());
        PrivateFiles.createDirectories(staging);
        List<Peer> peers = updatePeers(List.of(added), removedNames);
        copySettings(coordinators.keySet().iterator().next().resolveSibling(""), staging);
        ConfigEditor editor = new ConfigEditor(NodeRole.COORDINATOR.getConfigFile(staging));
        editor.setPeers(peers);
        editor.setSelf(added);
        if (isLocalCluster()) {
            editor.updateCoordinator(config -> config.dataDirectory().startsWith(staging)
                    ? config
                    : config.withDataDirectory(staging.resolve("data")));
        }
        if (firstCoordinator.tls().isPresent()) {
            editor.setTls(issueCertificate(
                    staging,
                    added.grpcAddress().host(),
                    firstCoordinator.tls().get().trust()));
        }
        // The new directory comes last, because a repeated command chooses another name once it exists.
        archiveDirectories(removedNames);
        return Files.move(staging, directory.root().resolve(added.id()));
    }

    void removeCoordinators(List<String> names) throws IOException {
        updatePeers(List.of(), names);
        archiveDirectories(names);
    }

    /** Copies everything that a configuration can name, and no data directory or log. */
    private void copySettings(Path source, Path target) throws IOException {
        for (Path entry : MoreFiles.listFiles(source)) {
            String name = String.valueOf(entry.getFileName());
            if (source.equals(firstCoordinator.dataDirectory()) && isDataEntry(entry)) {
                continue;
            }
            if (Files.isRegularFile(entry) && !LOG_NAME.matcher(name).matches()) {
                PrivateFiles.createDirectories(target);
                Files.copy(
                        entry,
                        target.resolve(name),
                        StandardCopyOption.COPY_ATTRIBUTES,
                        StandardCopyOption.REPLACE_EXISTING);
            } else if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)
                    && !entry.equals(firstCoordinator.dataDirectory())
                    && !DirectoryMarker.isAnyPresentIn(entry)) {
                copySettings(entry, target.resolve(name));
            }
        }
    }

    /** If the configuration is in the data directory, a subdirectory holds settings only if it is the catalog, or a path in one of its files names it. */
    private static boolean isDataEntry(Path entry) throws IOException {
        Path directory = entry.resolveSibling("");
        if (!Files.isDirectory(entry)) {
            return entry.equals(DirectoryMarker.NODE_DATA.getFile(directory));
        }
        if (entry.endsWith(RepositoryCatalog.DIRECTORY_NAME)) {
            return false;
        }
        Pattern reference = Pattern.compile(
                "^[^#\\n]*(\\./%1$s\\b|[\\s\"'\\[,]%1$s/)"
                        .formatted(Pattern.quote(String.valueOf(entry.getFileName()))),
                Pattern.MULTILINE);
        for (Path file : List.of(
                NodeRole.COORDINATOR.getConfigFile(directory),
                directory.resolve(LauncherConfig.FILE_NAME),
                directory.resolve(NotificationsFile.FILE_NAME))) {
            if (Files.exists(file) && reference.matcher(Files.readString(file)).find()) {
                return false;
            }
        }
        return true;
    }

    private List<Peer> updatePeers(List<Peer> added, List<String> removedNames) throws IOException {
        Map<String, Peer> peersById = new LinkedHashMap<>();
        Stream.concat(firstCoordinator.peers().stream(), added.stream())
                .forEach(peer -> peersById.put(peer.id(), peer));
        removedNames.forEach(peersById::remove);
        List<Peer> peers = List.copyOf(peersById.values());
        for (Map.Entry<Path, CoordinatorConfig> coordinator : coordinators.entrySet()) {
            if (!removedNames.contains(coordinator.getValue().nodeId())) {
                new ConfigEditor(coordinator.getKey()).setPeers(peers);
            }
        }
        for (Path file : workers.keySet()) {
            new ConfigEditor(file).setCoordinators(peers);
        }
        for (Path file : clients.keySet()) {
            new ConfigEditor(file)
                    .setUrls(peers.stream().map(firstCoordinator::getHttpUrl).toList());
        }
        return peers;
    }

    /** The key of the cluster's authority is not kept, so a new authority signs the certificate, and every node trusts both. */
    private ServerTls issueCertificate(Path nodeDirectory, String host, ClientTls currentTrust) throws IOException {
        String currentAuthorities = Files.readString(currentTrust.trustedCertificate());
        ServerTls tls = new CertificateAuthority().writeServerTls(nodeDirectory, host);
        String newAuthority = Files.readString(tls.trust().trustedCertificate());
        appendText(tls.trust().trustedCertificate(), currentAuthorities);
        for (Path file : listTrustFiles(true)) {
            appendText(file, newAuthority);
        }
        return tls;
    }

    /** Returns the trusted certificates inside or outside the cluster's directory. Other programs may share those outside. */
    List<Path> listTrustFiles(boolean inside) {
        return Stream.of(
                        coordinators.values().stream()
                                .map(config -> config.tls().map(ServerTls::trust)),
                        workers.values().stream().map(WorkerConfig::tls),
                        clients.values().stream().map(ClientConfig::tls))
                .flatMap(Function.identity())
                .flatMap(Optional::stream)
                .map(ClientTls::trustedCertificate)
                .filter(file -> file.startsWith(directory.root()) == inside)
                .distinct()
                .toList();
    }

    private void archiveDirectories(List<String> names) throws IOException {
        List<LocalNode> nodes = LocalCluster.load(directory).listNodes(NodeRole.COORDINATOR).stream()
                .filter(node -> names.contains(node.name()))
                .toList();
        LocalCluster.stopNodes(nodes);
        for (LocalNode node : nodes) {
            Files.move(node.directory(), Path.of(node.directory() + REMOVED_SUFFIX));
        }
    }

    private List<Path> listClientConfigFiles() throws IOException {
        Path users = directory.root().resolve("users");
        List<Path> userDirectories = Files.isDirectory(users) ? MoreFiles.listFiles(users) : List.of();
        return Stream.concat(Stream.of(directory.root()), userDirectories.stream())
                .map(parent -> parent.resolve(ClientOptions.CONFIG_FILE_NAME))
                .filter(Files::exists)
                .toList();
    }

    private int findHighestNumber() throws IOException {
        try (Stream<Path> entries = Files.list(directory.root())) {
            return entries.map(entry -> DIRECTORY_NAME.matcher(String.valueOf(entry.getFileName())))
                    .filter(Matcher::matches)
                    .mapToInt(name -> Integer.parseInt(name.group(1)))
                    .max()
                    .orElse(0);
        }
    }

    private static void appendText(Path file, String text) throws IOException {
        PrivateFiles.editFile(file, Files.readString(file).stripTrailing() + "\n" + text);
    }
}
