package io.mergeq.config;

import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The optional file of receivers beside a coordinator's configuration. While it is invalid, its last content stays in force. Thread-safe. */
public final class NotificationsFile {
    public static final String FILE_NAME = "notifications.yaml";

    /** Each receiver has a thread and an HTTP client on the leader. */
    static final int MAX_RECEIVER_COUNT = 50;

    private static final String FORMAT = "mergeq-notifications/1";

    /** A misplaced URL or secret can appear in an error as the name of a field or as part of another value. */
    private static final Pattern SECRET = Pattern.compile("(?i)(\\w+://|" + ReceiverConfig.SECRET_PREFIX + ")[^\\s']+");

    private final Optional<Path> file;
    private Map<String, Object> version = Map.of();
    private Content content = new Content(List.of(), Optional.empty());

    /**
     * The receivers in force.
     *
     * @param error why the file is not in force
     */
    public record Content(List<ReceiverConfig> receivers, Optional<String> error) {
        public Optional<ReceiverConfig> findReceiver(String name) {
            return receivers.stream()
                    .filter(receiver -> receiver.name().equals(name))
                    .findFirst();
        }
    }

    public NotificationsFile(Optional<Path> coordinatorFile) {
        this.file = coordinatorFile.map(path -> path.resolveSibling(FILE_NAME));
    }

    /** Parses the file again if it has changed. */
    public synchronized Content readContent() {
        file.ifPresent(this::reloadIfModified);
        return content;
    }

    private void reloadIfModified(Path path) {
        Map<String, Object> current = ReloadingFile.readVersion(path);
        // The repair of a certificate or of a directory leaves the version unchanged.
        if (!current.equals(version) || content.error().isPresent()) {
            version = current;
            try {
                content = new Content(
                        Files.notExists(path, LinkOption.NOFOLLOW_LINKS)
                                ? List.of()
                                : YamlSection.readFile(path, FORMAT, NotificationsFile::readReceivers),
                        Optional.empty());
            } catch (ConfigException e) {
                content = new Content(
                        content.receivers(),
                        Optional.of(
                                SECRET.matcher(String.valueOf(e.getMessage())).replaceAll("[redacted]")));
            }
        }
    }

    private static List<ReceiverConfig> readReceivers(YamlSection root) {
        Set<String> names = new HashSet<>();
        return root.findSections("receivers", section -> {
            ReceiverConfig receiver = ReceiverConfig.read(section);
            if (!names.add(receiver.name())) {
                throw section.createFieldError("name", "must be unique, but '" + receiver.name() + "' is repeated");
            }
            if (names.size() > MAX_RECEIVER_COUNT) {
                throw new IllegalArgumentException("must have at most " + MAX_RECEIVER_COUNT + " elements");
            }
            return receiver;
        });
    }
}
