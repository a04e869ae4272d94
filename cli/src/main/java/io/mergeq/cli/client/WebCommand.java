package io.mergeq.cli.client;

import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.SignInCode;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.ClientConfig;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mergeq web}. */
@Command(name = "web", description = "Print a link that signs you in to the web page. It works once, within 5 minutes.")
public final class WebCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "ID", description = "The change to open. Without it, open the queue.")
    private @Nullable String id;

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        ClientConfig config = clientOptions.loadConfig();
        QueueClient client = new QueueClient(config);
        URI coordinator = config.urls().stream()
                .filter(url -> isReachable(client, url))
                .findFirst()
                .orElseThrow(() -> new ApiException(ErrorCode.UNAVAILABLE, "no response from " + config.urls()));
        SignInCode code = QueueClient.forCoordinator(config, coordinator, QueueClient.DEFAULT_RETRY_TIMEOUT)
                .createSignInCode();
        String url = coordinator + "/#sign-in=" + URLEncoder.encode(code.code(), StandardCharsets.UTF_8)
                + (id == null ? "" : "&change=" + URLEncoder.encode(id, StandardCharsets.UTF_8));
        output.printResponse(Map.of("url", url), writer -> writer.println(url));
        return ExitStatus.SUCCESS;
    }

    private static boolean isReachable(QueueClient client, URI url) {
        try {
            client.getNodeStatus(url);
            return true;
        } catch (ApiException e) {
            return false;
        }
    }
}
