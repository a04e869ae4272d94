package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Role;
import io.mergeq.config.User;
import io.mergeq.config.UsersFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Edits the users file of every coordinator in a cluster's directory. The caller holds the directory's lock. */
final class UserEditor {
    private final Map<Path, List<User>> usersByFile = new LinkedHashMap<>();

    UserEditor(ClusterDirectory directory) throws IOException {
        for (Path nodeDirectory : directory.listNodeDirectories(NodeRole.COORDINATOR)) {
            CoordinatorConfig config = CoordinatorConfig.load(NodeRole.COORDINATOR.getConfigFile(nodeDirectory));
            Path file = config.credentials().getUsersFile();
            usersByFile.put(file, new ArrayList<>(UsersFile.load(file)));
        }
    }

    /** Accepts a name that an interrupted command has left in only some of the files. */
    void requireNewUser(String name) {
        if (usersByFile.values().stream().allMatch(users -> containsUser(users, name))) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "user '" + name + "' already exists; remove it first to replace its token");
        }
    }

    void putUser(User user) throws IOException {
        for (List<User> users : usersByFile.values()) {
            users.removeIf(stored -> stored.name().equals(user.name()));
            users.add(user);
        }
        saveFiles();
    }

    void removeUser(String name) throws IOException {
        if (usersByFile.values().stream().noneMatch(users -> containsUser(users, name))) {
            throw new CommandException(ExitStatus.NEGATIVE_RESULT, "user '" + name + "' does not exist");
        }
        for (List<User> users : usersByFile.values()) {
            users.removeIf(user -> user.name().equals(name));
            if (users.stream().noneMatch(user -> user.role() == Role.ADMINISTRATOR)) {
                throw new CommandException(
                        ExitStatus.USAGE_ERROR, "removing user '" + name + "' would leave no administrator");
            }
        }
        saveFiles();
    }

    private static boolean containsUser(List<User> users, String name) {
        return users.stream().anyMatch(user -> user.name().equals(name));
    }

    private void saveFiles() throws IOException {
        for (Map.Entry<Path, List<User>> entry : usersByFile.entrySet()) {
            new ConfigEditor(entry.getKey()).setUsers(entry.getValue());
        }
    }
}
