package io.mergeq.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A file of users that is reloaded when it changes. See {@link ReloadingFile}. */
public final class UsersFile implements UserDirectory {
    /** The name of the users file that is generated beside a coordinator's configuration. */
    public static final String FILE_NAME = "users.yaml";

    private static final String FORMAT = "mergeq-users/1";

    private final ReloadingFile<UserDirectory> users;

    UsersFile(Path file) {
        this.users = new ReloadingFile<>(file, UsersFile::readUsers);
    }

    /** Returns the users in {@code file}, in their order. */
    public static List<User> load(Path file) {
        return YamlSection.readFile(file, FORMAT, section -> {
            List<User> users = section.requireSections("users", User::read);
            UserDirectory unused = UserDirectory.of(users);
            return users;
        });
    }

    public static void save(Path file, Collection<User> users) throws IOException {
        toYaml(users.stream().sorted(Comparator.comparing(User::name)).toList()).writeFile(file);
    }

    static YamlDocument toYaml(List<User> users) {
        return new YamlDocument()
                .putField("format", FORMAT)
                .putField("users", users.stream().map(User::toYaml).toList());
    }

    public Path getPath() {
        return users.getPath();
    }

    @Override
    public Map<TokenHash, User> getUsersByTokenHash() {
        return users.get().getUsersByTokenHash();
    }

    Optional<String> findProblem() {
        return users.findProblem();
    }

    private static UserDirectory readUsers(Path file) {
        return UserDirectory.of(load(file));
    }
}
