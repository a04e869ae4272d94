package io.mergeq.coordinator.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import io.grpc.stub.StreamObserver;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.Token;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.git.Git;
import io.mergeq.git.PrimaryReader;
import io.mergeq.git.testing.GitHttpServer;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.protocol.session.SubmoduleProto.FindCommitResponse;
import io.mergeq.protocol.session.SubmoduleProto.FindLfsObjectRequest;
import io.mergeq.protocol.session.SubmoduleProto.ListTagsRequest;
import io.mergeq.protocol.session.SubmoduleProto.ListTagsResponse;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The primary is private, and only the token of its code host can read it. */
class SubmoduleEndpointTest {
    private final Path directory;
    private final TestRemote remote;
    private final GitHttpServer server;
    private final URI hostUrl;
    private final List<SubmoduleEndpoint> endpoints = new ArrayList<>();

    SubmoduleEndpointTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        remote = new TestRemote(directory);
        server = new GitHttpServer(remote);
        hostUrl = URI.create("http://127.0.0.1:" + server.getPort());
    }

    private SubmoduleEndpoint createEndpoint(String path) {
        CodeHostConfig host = new CodeHostConfig(
                CodeHostConfig.Type.GITEA,
                hostUrl,
                "acme/app",
                CodeHostConfig.DEFAULT_LABEL,
                hostUrl,
                Token.generate(),
                Duration.ofSeconds(1),
                new CodeHostCredentials.AccessToken(new Token(GitHttpServer.SECRET)),
                Optional.empty(),
                CodeHostConfig.Mode.LIVE);
        RepositoryConfig config = RepositoryConfig.of(hostUrl + path).withCodeHost(host, LandingConfig.DEFAULT);
        SubmoduleEndpoint endpoint = new SubmoduleEndpoint(
                new InMemoryQueueService(),
                new RepositoryCatalog(config, Optional.empty()),
                directory.resolve("scratch"));
        endpoints.add(endpoint);
        return endpoint;
    }

    @AfterEach
    void closeServers() {
        endpoints.forEach(SubmoduleEndpoint::close);
        server.close();
    }

    @Test
    void readsTagsWithTheTokenOfTheCodeHost() throws IOException {
        SubmoduleEndpoint endpoint = createEndpoint("/");
        remote.getRemoteGit()
                .runCommand("-c", "user.name=ada", "-c", "user.email=ada", "tag", "-m", "Release", "v1", "main");
        ListTagsRequest.Builder request =
                ListTagsRequest.newBuilder().addAllBucketDigests(PrimaryReader.computeBucketDigests(Stream.empty()));

        ListTagsResponse tags = awaitResponse(observer -> endpoint.listTags(request.build(), observer));
        ListTagsResponse objects = awaitResponse(observer ->
                endpoint.listTags(request.addObjectRefs("refs/tags/v1").build(), observer));

        assertThat(tags.getTagsList())
                .as(tags.getError())
                .map(ListTagsResponse.Tag::getRef)
                .containsExactly("refs/tags/v1");
        assertThat(objects.getObjectsList()).singleElement().asString().endsWith("Release\n");
    }

    /** The content does not match the id, so a complete download would count as a missing object. */
    @Test
    void findsALargeLfsObjectWithoutDownloadingIt() throws IOException {
        assumeTrue(
                new Git(directory).runUnchecked("", List.of("lfs", "version")).exitStatus() == 0);
        SubmoduleEndpoint endpoint = createEndpoint("/app.git");
        String oid = "1".repeat(64);
        int size = 8 << 20;
        String batch =
                "{'objects':[{'oid':'%s','size':%d,'authenticated':true,'actions':{'download':{'href':'%s/object'}}}]}"
                        .formatted(oid, size, hostUrl)
                        .replace('\'', '"');
        server.addHandler("/app.git/info/lfs", exchange -> sendBody(exchange, batch.getBytes(UTF_8)));
        server.addHandler("/object", exchange -> sendBody(exchange, new byte[size]));
        FindLfsObjectRequest request =
                FindLfsObjectRequest.newBuilder().setOid(oid).setSize(size).build();

        FindCommitResponse response = awaitResponse(observer -> endpoint.findLfsObject(request, observer));

        assertThat(response.getIsPresent()).as(response.getError()).isTrue();
    }

    private static void sendBody(HttpExchange exchange, byte[] body) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "application/vnd.git-lfs+json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static <T> T awaitResponse(Consumer<StreamObserver<T>> call) {
        CompletableFuture<T> response = new CompletableFuture<>();
        call.accept(new StreamObserver<>() {
            @Override
            public void onNext(T value) {
                response.complete(value);
            }

            @Override
            public void onError(Throwable error) {
                response.completeExceptionally(error);
            }

            @Override
            public void onCompleted() {}
        });
        return response.orTimeout(1, TimeUnit.MINUTES).join();
    }
}
