package io.mergeq.config;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;

/** Changes the coordinators that a valid configuration file names, and keeps its other fields and its comments. */
public record ConfigEditor(Path file) {
    /** Edits a coordinator's file. */
    public void setPeers(List<Peer> peers) throws IOException {
        setField("peers", peers.stream().map(Peer::toYaml).toList());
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

    /** Edits a client's file. */
    public void setUrls(List<URI> urls) throws IOException {
        setField("urls", urls);
    }

    private void setField(String key, Object value) throws IOException {
        DumperOptions options = new DumperOptions();
        options.setProcessComments(true);
        options.setSplitLines(false);
        options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
        Yaml yaml = new Yaml(new LoaderOptions().setProcessComments(true), options);
        MappingNode root = (MappingNode) yaml.compose(new StringReader(Files.readString(file)));
        var valueNode = yaml.represent(YamlDocument.convertValue(value, file.resolveSibling("")));
        Predicate<NodeTuple> hasKey = field ->
                field.getKeyNode() instanceof ScalarNode name && name.getValue().equals(key);
        root.getValue().replaceAll(field -> hasKey.test(field) ? new NodeTuple(field.getKeyNode(), valueNode) : field);
        if (root.getValue().stream().noneMatch(hasKey)) {
            root.getValue().add(new NodeTuple(yaml.represent(key), valueNode));
        }
        StringWriter text = new StringWriter();
        yaml.serialize(root, text);
        PrivateFiles.replaceFile(file, text.toString());
    }
}
