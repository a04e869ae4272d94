package io.mergeq.config;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * One worker's configuration.
 *
 * @param name unique among the cluster's workers
 * @param slots the maximum number of builds that this worker runs at once
 * @param coordinators the gRPC address of every coordinator
 * @param build how to run real builds; empty for a worker that simulates them
 * @param labels decide which required jobs the worker runs
 */
public record WorkerConfig(
        String clusterId,
        String name,
        int slots,
        List<HostPort> coordinators,
        Path dataDirectory,
        Token token,
        Optional<ClientTls> tls,
        Optional<BuildConfig> build,
        List<String> labels) {
    private static final String FORMAT = "mergeq-worker/1";

    public WorkerConfig {
        coordinators = List.copyOf(coordinators);
        labels = Labels.normalizeLabels(labels);
    }

    public static WorkerConfig load(Path file) {
        return load(file, Optional.empty());
    }

    /** Loads {@code file}. The worker's name is {@code nameOverride}, else the file's {@code name}, else the host name. */
    public static WorkerConfig load(Path file, Optional<String> nameOverride) {
        return YamlSection.readFile(file, FORMAT, section -> read(section, nameOverride));
    }

    /** Like {@link #load(Path, Optional)}, as if {@code file} held {@code text}. */
    static WorkerConfig parseText(Path file, String text, Optional<String> nameOverride) {
        return YamlSection.readText(file.toString(), text, FORMAT, section -> read(section, nameOverride));
    }

    private static WorkerConfig read(YamlSection section, Optional<String> nameOverride) {
        Optional<String> name = section.findValue("name", Values::parseName);
        WorkerConfig config = new WorkerConfig(
                section.requireValue("cluster_id", Values::parseName),
                nameOverride.or(() -> name).orElseGet(() -> getHostName(section)),
                section.requireValue("slots", Values::parsePositiveInt),
                section.requireList("coordinators", HostPort::parse),
                section.requirePath("data_directory"),
                section.requireValue("token", Token::parse),
                section.findSection("tls", ClientTls::read),
                section.findSection("build", BuildConfig::read),
                Labels.readField(section));
        if (config.tls.isEmpty()) {
            PlaintextCheck.requireLoopback(section, config.coordinators.stream().map(HostPort::host));
        }
        return config;
    }

    private static String getHostName(YamlSection section) {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException e) {
            throw section.createFieldError(
                    "name", "is required, because the host name does not resolve: " + e.getMessage());
        }
    }

    public void save(Path file) throws IOException {
        toYaml().writeFile(file);
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("format", FORMAT)
                .putField("cluster_id", clusterId)
                .putField("name", name)
                .putField("slots", slots)
                .putFieldIfPresent("labels", Optional.of(labels).filter(names -> !names.equals(Labels.DEFAULT)))
                .putField("coordinators", coordinators)
                .putField("data_directory", dataDirectory)
                .putField("token", token.value())
                .putFieldIfPresent("tls", tls.map(ClientTls::toYaml))
                .putFieldIfPresent("build", build.map(BuildConfig::toYaml));
    }

    public WorkerConfig withIdentity(String name, Token token) {
        return new WorkerConfig(clusterId, name, slots, coordinators, dataDirectory, token, tls, build, labels);
    }

    /** Returns whether every coordinator runs on this worker's machine. */
    public boolean hasOnlyLocalCoordinators() {
        return coordinators.stream().map(HostPort::host).allMatch(HostPort::isLoopback);
    }

    public WorkerConfig withTls(Optional<ClientTls> tls) {
        return new WorkerConfig(clusterId, name, slots, coordinators, dataDirectory, token, tls, build, labels);
    }

    public WorkerConfig withBuild(BuildConfig build) {
        return new WorkerConfig(
                clusterId, name, slots, coordinators, dataDirectory, token, tls, Optional.of(build), labels);
    }

    public WorkerConfig withSlots(int slots) {
        return new WorkerConfig(clusterId, name, slots, coordinators, dataDirectory, token, tls, build, labels);
    }

    public WorkerConfig withDataDirectory(Path dataDirectory) {
        return new WorkerConfig(clusterId, name, slots, coordinators, dataDirectory, token, tls, build, labels);
    }

    /** Replaces the labels, unless {@code overrides} is empty. */
    public WorkerConfig withLabels(List<String> overrides) {
        return new WorkerConfig(
                clusterId,
                name,
                slots,
                coordinators,
                dataDirectory,
                token,
                tls,
                build,
                overrides.isEmpty() ? labels : overrides);
    }
}
