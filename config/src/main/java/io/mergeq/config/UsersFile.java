package io.mergeq.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** A file of users that is reloaded when it changes. An invalid edit is logged and leaves the previous users in force. */
public final class UsersFile implements UserDirectory {
    /** The name of the users file that is generated beside a coordinator's configuration. */
    public static final String FILE_NAME = "users.yaml";

    private static final String FORMAT = "mergeq-users/1";

    private final ReloadingFile<UserDirectory> users;

    UsersFile(Path file) {
        this.users = new ReloadingFile<>(file, UsersFile::readUsers);
    }

    /** Returns the users in {@code file}, in no particular order. */
    public static List<User> load(Path file) {
        return List.copyOf(readUsers(file).getUsersByTokenHash().values());
    }

    public static void save(Path file, Collection<User> users) throws IOException {
        new YamlDocument()
                .putField("format", FORMAT)
                .putField(
                        "users",
                        users.stream()
                                .sorted(Comparator.comparing(User::name))
                                .map(User::toYaml)
                                .toList())
                .writeFile(file);
    }

    public Path getPath() {
        return users.getPath();
    }

    @Override
    public Map<TokenHash, User> getUsersByTokenHash() {
        return users.getContent().getUsersByTokenHash();
    }

    private static UserDirectory readUsers(Path file) {
        return YamlSection.readFile(
                file, FORMAT, section -> UserDirectory.of(section.requireSections("users", User::read)));
    }
}
