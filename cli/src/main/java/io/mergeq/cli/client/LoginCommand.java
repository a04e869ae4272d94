package io.mergeq.cli.client;

import io.mergeq.api.SessionToken;
import io.mergeq.api.SignInCode;
import io.mergeq.api.SignInMethods;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.TerminalText;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClientTls;
import io.mergeq.config.ConfigException;
import io.mergeq.config.Token;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq login}. */
@Command(name = "login", description = "Sign in through the code host, and save the session for the other commands.")
public final class LoginCommand implements Callable<Integer> {
    @Parameters(paramLabel = "URL", description = "The URL of the cluster's web page.")
    private String url = "";

    @Option(
            names = "--trusted-certificate",
            paramLabel = "FILE",
            description = "The cluster's certificate authority, if the system does not trust it.")
    private @Nullable Path trustedCertificate;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The client configuration to write. Default: ~/.config/mergeq/client.yaml.")
    private Path configFile = ClientOptions.getLoginConfigFile();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        ClientConfig anonymous = new ClientConfig(
                List.of(parseUrl()),
                Token.generate(),
                Optional.ofNullable(trustedCertificate).map(ClientTls::new));
        QueueClient client = new QueueClient(anonymous);
        List<SignInMethods.Provider> providers = client.getSignInMethods().providers();
        if (providers.isEmpty()) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    url + " has no sign-in through a code host; ask an administrator for a client.yaml");
        }
        output.getErrorWriter()
                .printf(
                        "Open %s/%s?cli=1 and paste the code that it shows:%n",
                        anonymous.urls().get(0),
                        TerminalText.sanitizeText(providers.get(0).url()));
        String code = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
        SessionToken session = client.redeemSignInCode(new SignInCode(code == null ? "" : code.strip()));
        ClientConfig config = new ClientConfig(anonymous.urls(), new Token(session.token()), anonymous.tls());
        config.save(configFile);
        output.printResult(
                Map.of("config_file", configFile.toString()),
                writer -> writer.println("Signed in. The session is in " + configFile));
        return ExitStatus.SUCCESS;
    }

    private URI parseUrl() {
        try {
            return ClientConfig.parseUrl(url);
        } catch (IllegalArgumentException e) {
            throw new ConfigException("URL " + e.getMessage(), e);
        }
    }
}
