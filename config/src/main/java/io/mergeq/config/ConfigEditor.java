package io.mergeq.config;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.slf4j.LoggerFactory;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Changes fields of a valid configuration file, and keeps its other fields as written, and its comments. */
public record ConfigEditor(Path file) {
    /** No worker has this name, so it replaces the name or host name of a file without becoming a difference. */
    private static final Optional<String> PLACEHOLDER_NAME = Optional.of("");

    /** Edits a coordinator's file and its repositories'. A {@code public_url} that names a removed coordinator moves to the first of {@code peers}. */
    public void setPeers(List<Peer> peers) throws IOException {
        CoordinatorConfig former = CoordinatorConfig.load(file);
        UnaryOperator<RepositoryConfig> move = repository -> movePublicUrl(repository, former, peers);
        RepositoryCatalog.updateRepositories(file, move);
        updateCoordinator(config ->
                config.repository().map(move).map(config::withRepository).orElse(config));
        writeDifference(file, convertPeers(CoordinatorConfig.load(file).peers()), convertPeers(peers));
    }

    /** Turns a copy of a coordinator's file into that of {@code self}. */
    public void setSelf(Peer self) throws IOException {
        setField("node_id", self.id());
        setField("listen_host", self.getDefaultListenHost());
    }

    /** Edits a coordinator's file. */
    public void setTls(ServerTls tls) throws IOException {
        setField("tls", tls.toYaml());
    }

    /** Edits a worker's file. */
    public void setCoordinators(List<Peer> peers) throws IOException {
        setField("coordinators", peers.stream().map(Peer::grpcAddress).toList());
    }

    /** Edits a coordinator's or a worker's file. */
    public void setClusterId(String clusterId) throws IOException {
        setField("cluster_id", clusterId);
    }

    /** Edits a client's file. */
    public void setUrls(List<URI> urls) throws IOException {
        setField("urls", urls);
    }

    public void updateCoordinator(UnaryOperator<CoordinatorConfig> update) throws IOException {
        CoordinatorConfig config = CoordinatorConfig.load(file);
        Path usersFile = config.credentials().getUsersFile();
        writeDifference(file, config.toYaml(usersFile), update.apply(config).toYaml(usersFile));
    }

    public void updateWorker(UnaryOperator<WorkerConfig> update) throws IOException {
        WorkerConfig config = WorkerConfig.load(file, PLACEHOLDER_NAME);
        writeDifference(file, config.toYaml(), update.apply(config).toYaml());
    }

    /** Writes {@code config} as an edited copy of {@code templateFile}. */
    public void writeWorker(Path templateFile, WorkerConfig config) throws IOException {
        // A relative path of the template can have another meaning in the copy.
        WorkerConfig copy = WorkerConfig.parseText(file, readText(templateFile), PLACEHOLDER_NAME);
        writeDifference(templateFile, copy.toYaml(), config.toYaml());
    }

    /** Edits a users file. */
    public void setUsers(List<User> users) throws IOException {
        writeDifference(file, UsersFile.toYaml(UsersFile.load(file)), UsersFile.toYaml(users));
    }

    private static RepositoryConfig movePublicUrl(
            RepositoryConfig repository, CoordinatorConfig config, List<Peer> peers) {
        List<URI> formerUrls = config.peers().stream().map(config::getHttpUrl).toList();
        List<URI> urls = peers.stream().map(config::getHttpUrl).toList();
        return repository
                .codeHost()
                .filter(host -> formerUrls.contains(host.publicUrl()) && !urls.contains(host.publicUrl()))
                .map(host -> repository.withCodeHost(host.withPublicUrl(urls.get(0)), repository.landing()))
                .orElse(repository);
    }

    private static YamlDocument convertPeers(List<Peer> peers) {
        return new YamlDocument()
                .putField("peers", peers.stream().map(Peer::toYaml).toList());
    }

    private void setField(String key, Object value) throws IOException {
        writeDifference(file, new YamlDocument(), new YamlDocument().putField(key, value));
    }

    /** Replaces {@link #file} with {@code sourceFile}, edited from {@code before} to {@code after}. */
    void writeDifference(Path sourceFile, YamlDocument before, YamlDocument after) throws IOException {
        String source = readText(sourceFile);
        String edited;
        try {
            edited = editText(FlowComments.moveOutside(source), before, after, true);
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(ConfigEditor.class)
                    .warn("{} loses its comments, because SnakeYAML cannot keep one at its position", file);
            edited = editText(source, before, after, false);
        }
        PrivateFiles.editFile(file, edited);
    }

    private String editText(String source, YamlDocument before, YamlDocument after, boolean keepsComments) {
        DumperOptions options = YamlDocument.createDumperOptions();
        options.setProcessComments(keepsComments);
        options.setSplitLines(false);
        options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
        Yaml yaml = new Yaml(new LoaderOptions().setProcessComments(keepsComments), options);
        if (!(yaml.compose(new StringReader(source)) instanceof MappingNode root)) {
            throw new ConfigException(file + ": must be a mapping of fields to values");
        }
        new YamlPatch(yaml, file.toAbsolutePath().normalize().resolveSibling("")).applyDifference(root, before, after);
        StringWriter text = new StringWriter();
        yaml.serialize(root, text);
        // A misplaced comment can make the output invalid.
        new Yaml().compose(new StringReader(text.toString()));
        return text.toString();
    }

    private static String readText(Path source) throws IOException {
        try (Reader reader = new UnicodeReader(Files.newInputStream(source))) {
            StringWriter text = new StringWriter();
            reader.transferTo(text);
            return text.toString();
        }
    }
}
