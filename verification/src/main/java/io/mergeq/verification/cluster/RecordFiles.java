package io.mergeq.verification.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.config.ConfigException;
import io.mergeq.simulator.workload.JsonLinesReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The record files under some paths, recognized by their first line. */
public final class RecordFiles {
    private static final Pattern FILE_NAME = Pattern.compile(".*\\.jsonl(?:\\.(\\d{1,9}))?(?:\\.gz)?");
    /** Reaches {@code MACHINE/NODE/data/FILE}. */
    private static final int MAX_DEPTH = 4;

    public final List<Path> eventLogs = new ArrayList<>();
    final List<Path> clientHistories = new ArrayList<>();
    final List<Path> faultLogs = new ArrayList<>();
    /** The activity files of each directory, oldest first. */
    final Map<Path, List<Path>> activityLogs = new TreeMap<>();

    private RecordFiles() {}

    /** Searches each directory of {@code paths}. A path that names a file must be a record file. */
    public static RecordFiles findFiles(List<Path> paths) throws IOException {
        RecordFiles files = new RecordFiles();
        Set<Path> visitedFiles = new HashSet<>();
        for (Path path : paths) {
            boolean isDirectory = Files.isDirectory(path);
            for (Path file : isDirectory ? listCandidates(path.toRealPath(), MAX_DEPTH) : List.of(path.toRealPath())) {
                if (visitedFiles.add(file) && !files.addFile(file) && !isDirectory) {
                    throw new ConfigException(
                            path
                                    + ": must be a client history, an activity log, a fault log, or a cluster's event log from its first event");
                }
            }
        }
        files.activityLogs
                .values()
                .forEach(log -> log.sort(
                        Comparator.comparingInt(RecordFiles::getRotationIndex).reversed()));
        return files;
    }

    /** Unlike {@link Files#walk}, this tolerates files that a running node deletes. */
    private static List<Path> listCandidates(Path directory, int depth) {
        List<Path> candidates = new ArrayList<>();
        for (String name : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
            Path entry = directory.resolve(name);
            if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
                candidates.addAll(depth > 1 && !holdsCheckouts(entry) ? listCandidates(entry, depth - 1) : List.of());
            } else if (FILE_NAME.matcher(name).matches()) {
                candidates.add(entry);
            }
        }
        Collections.sort(candidates);
        return candidates;
    }

    /** The files in a worker's checkouts belong to the repository, whatever their names. */
    private static boolean holdsCheckouts(Path directory) {
        return directory.endsWith("builds") && Files.exists(directory.resolveSibling("activity.jsonl"));
    }

    private boolean addFile(Path file) {
        List<JsonNode> lines = new ArrayList<>();
        JsonLinesReader.readLines(file, 1, text -> lines.add(ApiJson.MAPPER.readTree(text)));
        if (lines.isEmpty()) {
            return false;
        }
        JsonNode line = lines.get(0);
        return switch (line.path("format").asText()) {
            case ClientHistoryEntry.FORMAT -> clientHistories.add(file);
            case FaultRecord.FORMAT -> faultLogs.add(file);
            case ActivityReader.FORMAT ->
                activityLogs
                        .computeIfAbsent(file.getParent(), unused -> new ArrayList<>())
                        .add(file);
            // The log of a simulation starts at time 0.
            default ->
                line.path("type").asText().equals("queue_initialized")
                        && line.path("time_s").asDouble() > 0
                        && eventLogs.add(file);
        };
    }

    private static int getRotationIndex(Path file) {
        Matcher matcher = FILE_NAME.matcher(file.toString());
        return matcher.matches() && matcher.group(1) != null ? Integer.parseInt(matcher.group(1)) : 0;
    }
}
