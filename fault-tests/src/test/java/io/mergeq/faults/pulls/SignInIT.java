package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.mergeq.api.ApiJson;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.UserDetail;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.LocalCluster;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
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
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Signs in through a real Gitea, as a browser does. */
@RequiresSandbox
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SignInIT {
    private static final Pattern HIDDEN_INPUT =
            Pattern.compile("<input type=\"hidden\" name=\"(\\w+)\" value=\"([^\"]*)\"");

    private String giteaUrl;
    private URI queueUrl;
    private Path root;
    private Deployment deployment;
    private List<URI> coordinatorUrls;

    @BeforeAll
    void connectRepository() throws IOException {
        InstalledPrograms.requireProgram("gitea");
        root = Deployment.createDirectory();
        int port = LoopbackPorts.findFreeRange(1);
        giteaUrl = "http://127.0.0.1:" + port;
        GiteaServer gitea = new GiteaServer(root.resolve("gitea"), port);
        deployment = new Deployment(
                root,
                gitea,
                new Deployment.Settings(
                        1, 1, Duration.ofSeconds(1), false, List.of("--coordinators=3", "--workers=1")));
        coordinatorUrls = ClientConfig.load(deployment.getClusterDirectory().getClientConfigFile())
                .urls();
        queueUrl = coordinatorUrls.get(0);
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
                        coordinatorUrls.stream()
                                .map(url -> url + "/auth/callback")
                                .toList()));
        String owner = TestHost.WRITERS.get(0);
        api.sendJson("PUT", "/teams/" + api.getJson("/orgs/wutong/teams").at("/0/id") + "/members/" + owner, Map.of());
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
    }

    @AfterAll
    void stopDeployment() throws IOException {
        if (deployment != null) {
            deployment.closeAndDelete();
        }
    }

    @Test
    @Order(1)
    void engineersSignInWithTheRightsThatGiteaGivesThem() throws Exception {
        String owner = TestHost.WRITERS.get(0);
        String code = signIn(queueUrl, owner, "?cli=1")
                .body()
                .lines()
                .reduce((first, second) -> second)
                .orElseThrow();
        assertThat(runLogin(root, code)).isEqualTo(new UserDetail(owner, true));
        String writer = TestHost.WRITERS.get(1);
        assertThat(runLogin(
                        root, signIn(queueUrl, writer, "").uri().getFragment().replace("sign-in=", "")))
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

    @Test
    @Order(2)
    void userSeesOnlyTheQueuesOfRepositoriesThatGiteaAdmitsThemTo() throws Exception {
        GiteaServer tools = deployment.createRepository("tools").queryHost(GiteaServer.class::cast);
        deployment.runMergeq(List.of(
                "connect",
                "--repository=" + tools.getCloneUrl(),
                "--worker-repository=" + tools.makePrivate("reader"),
                Iterables.getLast(tools.getConnectArguments())));
        // This also makes that coordinator open the repository.
        assertThatThrownBy(() -> createClient("cluster/client.yaml")
                        .forQueue("tools")
                        .submitBranch(new BranchSubmitRequest("bypass", "main")))
                .hasMessageContaining("pull request");

        runLogin(root, signIn(queueUrl, "reader", "").uri().getFragment().replace("sign-in=", ""));

        assertThat(createClient("login.yaml").getQueues().listQueues().queues())
                .map(QueueDetail::name)
                .containsExactly("tools");
    }

    @Test
    @Order(3)
    void signInEndsOnThePageWhereItBeganEvenWithoutTheFirstCoordinator(@TempDir Path profileDirectory)
            throws IOException {
        String user = TestHost.WRITERS.get(3);
        String pageUrl = coordinatorUrls.get(1) + "/#/cluster";
        try (Browser browser = new Browser(profileDirectory)) {
            browser.driver.get(pageUrl);
            browser.clickElement("Sign in with Gitea");
            browser.enterText("#user_name", user);
            browser.enterText("#password", "test-password\n");
            browser.clickSelector("#authorize-app");
            browser.waitForText("#user", user);
            assertThat(browser.driver.getCurrentUrl()).isEqualTo(pageUrl);

            browser.clickElement("Sign out");
            ProcessHandle first = LocalCluster.load(deployment.getClusterDirectory())
                    .listNodes(NodeRole.COORDINATOR)
                    .get(0)
                    .findProcess()
                    .orElseThrow();
            first.destroyForcibly();
            deployment.waitUntil(
                    "another leader",
                    () -> !first.isAlive() && deployment.getClient().getClusterStatus() != null);
            browser.clickElement("Sign in with Gitea");
            browser.waitForText("#user", user);
            assertThat(browser.driver.getCurrentUrl()).isEqualTo(pageUrl);
        }
    }

    private QueueClient createClient(String configFile) {
        return new QueueClient(
                new ClientConfig(
                        List.of(queueUrl),
                        ClientConfig.load(root.resolve(configFile)).token(),
                        Optional.empty()),
                Duration.ofMinutes(1));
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
