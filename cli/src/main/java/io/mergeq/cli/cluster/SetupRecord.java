package io.mergeq.cli.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.SetupChange;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The file with the modifications that {@code mergeq connect} made on code hosts, oldest first. It exists even if that command failed. */
record SetupRecord(ClusterDirectory directory) {
    /** Represents the modifications of a connection that this directory has no record of. */
    static final SetupChange UNRECORDED_CHANGES = SetupChange.forRequest(
            "the branch protection, labels, webhooks and permissions are as before the connection", null, "", Map.of());

    /** @param repositoryUrl the repository in the host's API */
    record Entry(String repositoryUrl, SetupChange change) {}

    Path getFile() {
        return directory.root().resolve("code-host-changes.json");
    }

    List<Entry> readEntries() throws IOException {
        try {
            return Files.exists(getFile())
                    ? List.of(Json.MAPPER.readValue(getFile().toFile(), Entry[].class))
                    : List.of();
        } catch (JsonProcessingException e) {
            throw new CommandException(ExitStatus.USAGE_ERROR, getFile() + " is invalid: " + e.getMessage(), e);
        }
    }

    boolean hasEntries(CodeHostConfig host) throws IOException {
        return readEntries().stream().anyMatch(entry -> entry.repositoryUrl().equals(host.getRepositoryApiUrl()));
    }

    void writeEntries(List<Entry> entries) throws IOException {
        if (entries.isEmpty()) {
            Files.deleteIfExists(getFile());
        } else {
            PrivateFiles.replaceFile(
                    getFile(), Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(entries));
        }
    }

    /** Runs {@code setup}. A modification is recorded only after its request, so a process that is killed meanwhile can omit one. */
    <T> T runSetup(CodeHostConfig host, Supplier<T> setup) throws IOException {
        recordInterruption();
        PrivateFiles.replaceFile(getMarkerFile(), host.getRepositoryApiUrl());
        try {
            return setup.get();
        } finally {
            Files.delete(getMarkerFile());
        }
    }

    /** Adds {@link #UNRECORDED_CHANGES} if an earlier {@link #runSetup} has not ended. */
    void recordInterruption() throws IOException {
        if (Files.exists(getMarkerFile())) {
            Entry entry = new Entry(Files.readString(getMarkerFile()), UNRECORDED_CHANGES);
            writeEntries(Stream.concat(Stream.of(entry), readEntries().stream()).toList());
            Files.delete(getMarkerFile());
        }
    }

    private Path getMarkerFile() {
        return directory.root().resolve("connecting");
    }

    /** Appends {@code change}. {@code wasLive} says whether the cluster already landed pull requests of {@code host}. */
    void addChange(CodeHostConfig host, SetupChange change, boolean wasLive) {
        try {
            List<Entry> entries = new ArrayList<>(readEntries());
            if (wasLive && entries.isEmpty()) {
                entries.add(new Entry(host.getRepositoryApiUrl(), UNRECORDED_CHANGES));
            }
            entries.add(new Entry(host.getRepositoryApiUrl(), change));
            writeEntries(entries);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
