package io.mergeq.config;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a coordinator's repositories: the cluster's own, and the files in {@value #DIRECTORY_NAME} beside the coordinator's
 * configuration. They hold what must not enter the log. A file that becomes invalid keeps its last content. Thread-safe.
 */
public final class RepositoryCatalog {
    public static final String DIRECTORY_NAME = "repositories";

    private static final String FORMAT = "mergeq-repository/1";
    private static final String SUFFIX = ".yaml";

    private final RepositoryConfig clusterRepository;
    private final Optional<Path> directory;
    private Map<Path, Entry> entriesByFile = Map.of();
    private volatile Map<String, RepositoryConfig> configsByKey = Map.of();
    private volatile Optional<String> problem = Optional.empty();

    private record Entry(
            Map<String, Object> version,
            @Nullable RepositoryConfig config,
            @Nullable String error) {}

    /** Reads the files, and throws a {@link ConfigException} if one is invalid. */
    public RepositoryCatalog(RepositoryConfig clusterRepository, Optional<Path> coordinatorFile) {
        this.clusterRepository = clusterRepository;
        this.directory = coordinatorFile.map(file -> file.resolveSibling(DIRECTORY_NAME));
        reloadFiles();
        problem.ifPresent(message -> {
            throw new ConfigException(message);
        });
    }

    /** Writes the file of a further repository beside {@code coordinatorFile}, or replaces the one that names the same repository. */
    public static Path saveRepository(Path coordinatorFile, RepositoryConfig config) throws IOException {
        Path directory = coordinatorFile.resolveSibling(DIRECTORY_NAME);
        PrivateFiles.createDirectories(directory);
        Path file = findFile(directory, config.url());
        YamlDocument document = new YamlDocument().putField("format", FORMAT);
        config.toYaml().getFields().forEach(document::putField);
        document.writeFile(file, coordinatorFile.toAbsolutePath().resolveSibling(""));
        return file;
    }

    /** Applies {@code update} to every file beside {@code coordinatorFile}, and keeps their comments. */
    static void updateRepositories(Path coordinatorFile, UnaryOperator<RepositoryConfig> update) throws IOException {
        for (Path file : listFiles(coordinatorFile.resolveSibling(DIRECTORY_NAME))) {
            RepositoryConfig config = loadFile(file);
            RepositoryConfig updated = update.apply(config);
            if (!updated.equals(config)) {
                new ConfigEditor(file).writeDifference(file, config.toYaml(), updated.toYaml());
            }
        }
    }

    /** Deletes the file of the repository at {@code url} beside {@code coordinatorFile}, if it has one. */
    public static void deleteRepository(Path coordinatorFile, String url) throws IOException {
        Files.deleteIfExists(findFile(coordinatorFile.resolveSibling(DIRECTORY_NAME), url));
    }

    /** Returns the configuration of the repository that a queue's settings call {@code repository}. */
    public RepositoryConfig getConfig(String repository) {
        if (repository.isEmpty()) {
            return clusterRepository;
        }
        RepositoryConfig config = configsByKey.get(RepositoryUrls.computeKey(repository));
        return config != null ? config : clusterRepository.inheritFor(repository);
    }

    /** Returns whether a file configures the further repository that a queue's settings call {@code repository}. */
    public boolean hasFile(String repository) {
        return !repository.isEmpty() && configsByKey.containsKey(RepositoryUrls.computeKey(repository));
    }

    /** Returns the repositories that have a file. */
    public Collection<RepositoryConfig> listConfigs() {
        return configsByKey.values();
    }

    /** Describes a file that is not in force. */
    public Optional<String> findProblem() {
        return problem;
    }

    /** Reads the files that have changed, and returns whether any configuration has. */
    public synchronized boolean reloadFiles() {
        try {
            List<Path> files = directory.isPresent() ? listFiles(directory.get()) : List.of();
            Map<Path, Entry> entries = Maps.toMap(files, this::readEntry);
            if (entries.equals(entriesByFile) && problem.isEmpty()) {
                return false;
            }
            entriesByFile = entries;
        } catch (IOException e) {
            problem = Optional.of("cannot list " + directory.orElseThrow() + ": " + e);
            return false;
        }
        List<String> errors = new ArrayList<>();
        Map<String, RepositoryConfig> configs = new HashMap<>();
        entriesByFile.forEach((file, entry) -> {
            Optional.ofNullable(entry.error()).ifPresent(errors::add);
            if (entry.config() != null) {
                String key = RepositoryUrls.computeKey(entry.config().url());
                if (key.equals(RepositoryUrls.computeKey(clusterRepository.url()))
                        || configs.putIfAbsent(key, entry.config()) != null) {
                    errors.add(file + ": url names a repository that another file configures; remove one of them");
                }
            }
        });
        problem = errors.stream().findFirst();
        boolean isModified = !configs.equals(configsByKey);
        configsByKey = Map.copyOf(configs);
        return isModified;
    }

    private Entry readEntry(Path file) {
        Map<String, Object> version = ReloadingFile.readVersion(file);
        Entry previous = entriesByFile.get(file);
        if (previous != null && previous.version().equals(version)) {
            return previous;
        }
        try {
            return new Entry(version, loadFile(file), null);
        } catch (ConfigException e) {
            return new Entry(version, previous == null ? null : previous.config(), e.getMessage());
        }
    }

    /** Returns the file that names the repository at {@code url}, or else a new name for it. */
    private static Path findFile(Path directory, String url) throws IOException {
        String key = RepositoryUrls.computeKey(url);
        return listFiles(directory).stream()
                .filter(existing ->
                        RepositoryUrls.computeKey(loadFile(existing).url()).equals(key))
                .findFirst()
                .orElse(directory.resolve(RepositoryUrls.createFileName(key) + SUFFIX));
    }

    private static RepositoryConfig loadFile(Path file) {
        return YamlSection.readFile(file, FORMAT, RepositoryConfig::read);
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }
}
