package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiJson;
import io.mergeq.api.UserDetail;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.faults.Directories;
import io.mergeq.git.testing.RequiresSandbox;
import java.net.CookieManager;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Signs in through a real Gitea, as a browser does. */
@RequiresSandbox
class SignInIT {
    private static final Pattern HIDDEN_INPUT =
            Pattern.compile("<input type=\"hidden\" name=\"(\\w+)\" value=\"([^\"]*)\"");

    private String giteaUrl;
    private URI queueUrl;

    @Test
    void engineersSignInWithTheRightsThatGiteaGivesThem() throws Exception {
        assumeTrue(
                CommandProcess.startProgram(Map.of(), "sh", "-c", "command -v gitea")
                                .waitForResult()
                                .exitStatus()
                        == 0,
                "gitea is not on PATH");
        Path root = Deployment.createDirectory();
        int port = LoopbackPorts.findFreeRange(1);
        giteaUrl = "http://127.0.0.1:" + port;
        GiteaServer gitea = new GiteaServer(root.resolve("gitea"), port);
        try (Deployment deployment = new Deployment(
                root,
                gitea,
                new Deployment.Settings(
                        1, 1, Duration.ofSeconds(1), false, List.of("--coordinators=1", "--workers=1")))) {
            queueUrl = ClientConfig.load(deployment.getClusterDirectory().getClientConfigFile())
                    .urls()
                    .get(0);
            String token = Files.readString(root.resolve("gitea/admin-token")).strip();
            JsonClient api = new JsonClient(giteaUrl + "/api/v1", () -> token);
            JsonNode application = api.sendJson(
                    "POST",
                    "/user/applications/oauth2",
                    Map.of(
                            "name",
                            "mergeq",
                            "confidential_client",
                            true,
                            "redirect_uris",
                            List.of(queueUrl + "/auth/callback")));
            String owner = TestHost.WRITERS.get(0);
            api.sendJson(
                    "PUT", "/teams/" + api.getJson("/orgs/wutong/teams").at("/0/id") + "/members/" + owner, Map.of());
            List<String> arguments = new ArrayList<>(List.of(
                    "connect",
                    "--administrator-team=wutong/owners",
                    "--oauth-client-id=" + application.get("client_id").asText(),
                    "--oauth-secret-file="
                            + Files.writeString(
                                    root.resolve("secret"),
                                    application.get("client_secret").asText())));
            arguments.addAll(gitea.getConnectArguments());
            deployment.runMergeq(arguments);

            String code = signIn(queueUrl, owner, "?cli=1")
                    .body()
                    .lines()
                    .reduce((first, second) -> second)
                    .orElseThrow();
            assertThat(runLogin(root, code)).isEqualTo(new UserDetail(owner, true));
            String writer = TestHost.WRITERS.get(1);
            assertThat(runLogin(
                            root,
                            signIn(queueUrl, writer, "").uri().getFragment().replace("sign-in=", "")))
                    .isEqualTo(new UserDetail(writer, false));
            URI otherHostUrl = URI.create("http://localhost:" + queueUrl.getPort());
            String otherWriter = TestHost.WRITERS.get(2);
            assertThat(signIn(otherHostUrl, otherWriter, "?cli=1").body()).contains("It signs in as " + otherWriter);
            assertThat(signIn(queueUrl, TestHost.CONTRIBUTOR, "").body())
                    .contains("has no push permission", "<a class=\"button\" href=\"login\">Try again");
            assertThat(openPage(HttpClient.newHttpClient(), queueUrl + "/auth/callback?code=x&state=y")
                            .statusCode())
                    .isEqualTo(403);
        }
        Directories.deleteDirectory(root);
    }

    private UserDetail runLogin(Path root, String code) throws Exception {
        Path file = root.resolve("login.yaml");
        CommandProcess.startProgram(
                        Map.of("CODE", code),
                        "sh",
                        "-c",
                        "echo \"$CODE\" | \"$@\"",
                        "sh",
                        System.getProperty("mergeq.launcher"),
                        "login",
                        queueUrl,
                        "--config",
                        file)
                .waitForResult()
                .assertSuccess();
        HttpRequest request = HttpRequest.newBuilder(queueUrl.resolve("/v1/user"))
                .header(
                        "Authorization",
                        "Bearer " + ClientConfig.load(file).token().value())
                .build();
        return ApiJson.MAPPER.readValue(
                HttpClient.newHttpClient()
                        .send(request, HttpResponse.BodyHandlers.ofString())
                        .body(),
                UserDetail.class);
    }

    private HttpResponse<String> signIn(URI startUrl, String user, String query) throws Exception {
        HttpClient browser = HttpClient.newBuilder()
                .cookieHandler(new CookieManager())
                .followRedirects(HttpClient.Redirect.NORMAL)
                .build();
        HttpResponse<String> loginPage = openPage(browser, startUrl + "/auth/login" + query);
        HttpResponse<String> grantPage =
                submitForm(browser, loginPage, "/user/login", "password=test-password&user_name=" + user);
        return submitForm(browser, grantPage, "/login/oauth/grant", "granted=true");
    }

    private HttpResponse<String> submitForm(HttpClient browser, HttpResponse<String> page, String path, String fields)
            throws Exception {
        String hiddenFields = HIDDEN_INPUT
                .matcher(page.body())
                .results()
                .map(input -> "&" + input.group(1) + "=" + URLEncoder.encode(input.group(2), StandardCharsets.UTF_8))
                .collect(Collectors.joining());
        return browser.send(
                HttpRequest.newBuilder(URI.create(giteaUrl + path))
                        .header("Content-Type", "application/x-www-form-urlencoded")
                        .POST(HttpRequest.BodyPublishers.ofString(fields + hiddenFields))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static HttpResponse<String> openPage(HttpClient browser, String url) throws Exception {
        return browser.send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString());
    }
}
