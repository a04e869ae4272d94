package io.mergeq.cli.cluster;

import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.Role;
import io.mergeq.config.Token;
import io.mergeq.config.User;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq cluster add-user}. */
@Command(name = "add-user", description = "Create a user, and a client configuration with its token.")
final class AddUserCommand implements Callable<Integer> {
    @Mixin
    private ClusterDirectoryOption directoryOption = new ClusterDirectoryOption();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Option(
            names = "--role",
            paramLabel = "ROLE",
            description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private Role role = Role.SUBMITTER;

    @Option(
            names = "--repository",
            paramLabel = "URL",
            converter = Converters.GrantedRepository.class,
            description =
                    "A repository whose queues a submitter or reporter may use; repeatable. It may end with *. Default: 'default', the cluster's own.")
    private List<String> repositories = new ArrayList<>();

    @Parameters(paramLabel = "NAME", converter = Converters.Name.class, description = "The user's name.")
    private String name = "";

    record Result(String name, String role, String clientConfig) {}

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = directoryOption.requireCluster();
        ClientConfig template = ClientConfig.load(directory.getClientConfigFile());
        Token token = Token.generate();
        Path file;
        try (FileChannel unused = directory.acquireLock()) {
            UserEditor editor = new UserEditor(directory);
            editor.requireNewUser(name);
            // The users files come last, because the command cannot be repeated once all of them have the user.
            file = ClusterDirectory.writeClientConfig(
                    new ClientConfig(template.urls(), token, template.tls()),
                    directory.root().resolve("users").resolve(name));
            editor.putUser(new User(
                    name,
                    role,
                    token.computeHash(),
                    repositories.isEmpty() ? User.DEFAULT_REPOSITORIES : repositories));
        }
        output.printResult(
                new Result(name, role.toString(), file.toString()),
                writer -> writer.printf("Added %s %s, with the client configuration %s%n", role, name, file));
        return ExitStatus.SUCCESS;
    }
}
