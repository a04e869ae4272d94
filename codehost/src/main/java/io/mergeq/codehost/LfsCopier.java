package io.mergeq.codehost;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.git.CommitFiles;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Copies Git LFS objects from a fork to the queue's repository, through the batch API and its basic transfers.
 *
 * @param credentials the value of {@link CodeHost#getGitCredentials}
 */
public record LfsCopier(CodeHostConfig config, String credentials) {
    private static final String MEDIA_TYPE = "application/vnd.git-lfs+json";
    private static final int BATCH_SIZE = 100;
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(30);
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(20))
            .build();

    /** Copies from the head repository of {@code pull}, which is the REST API's object. Returns the reason if the host refuses. */
    public Optional<String> copyObjects(JsonNode pull, List<CommitFiles.LfsObject> objects) {
        String fork = pull.at("/head/repo/full_name").asText(config.repository());
        // The repository may have been renamed, and these requests follow no redirect.
        String target = pull.at("/base/repo/full_name").asText(config.repository());
        try {
            for (List<CommitFiles.LfsObject> batch : Lists.partition(objects, BATCH_SIZE)) {
                for (CommitFiles.LfsObject object : listMissingObjects(target, batch)) {
                    JsonNode source = requestBatch(fork, "download", List.of(object))
                            .get(0)
                            .at("/actions/download");
                    if (!source.isObject()) {
                        return Optional.of(
                                "its fork lacks the Git LFS object " + object.oid() + "; run git lfs push --all");
                    }
                    copyObject(target, object, source);
                }
                if (!listMissingObjects(target, batch).isEmpty()) {
                    throw new CodeHostException("the repository lacks Git LFS objects after their upload");
                }
            }
            return Optional.empty();
        } catch (CodeHostException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            return Optional.of("mergeq cannot copy the Git LFS objects of " + fork + " (status " + e.getHttpStatus()
                    + "); use a branch of " + config.repository());
        }
    }

    private List<CommitFiles.LfsObject> listMissingObjects(String target, List<CommitFiles.LfsObject> objects) {
        Set<String> presentIds = requestBatch(target, "download", objects).stream()
                .filter(object -> object.at("/actions/download").isObject())
                .map(object -> object.path("oid").asText())
                .collect(Collectors.toSet());
        return objects.stream()
                .filter(object -> !presentIds.contains(object.oid()))
                .toList();
    }

    private void copyObject(String target, CommitFiles.LfsObject object, JsonNode source) {
        JsonNode actions =
                requestBatch(target, "upload", List.of(object)).get(0).path("actions");
        // A host that has the content for the fork may need no upload.
        if (!actions.has("upload")) {
            return;
        }
        try {
            Path file = Files.createTempFile("mergeq-lfs-", "");
            try {
                sendRequest(createRequest(source), HttpResponse.BodyHandlers.ofFile(file));
                sendRequest(
                        createRequest(actions.path("upload"))
                                .setHeader("Content-Type", "application/octet-stream")
                                .PUT(HttpRequest.BodyPublishers.ofFile(file)),
                        HttpResponse.BodyHandlers.discarding());
            } finally {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            throw new CodeHostException("the Git LFS object " + object.oid() + " cannot be stored: " + e);
        }
        if (actions.has("verify")) {
            postJson(createRequest(actions.path("verify")), object);
        }
    }

    private List<JsonNode> requestBatch(String repository, String operation, List<CommitFiles.LfsObject> objects) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(config.url() + "/" + repository + ".git/info/lfs/objects/batch"))
                .header(
                        "Authorization",
                        "Basic "
                                + Base64.getEncoder()
                                        .encodeToString(URLDecoder.decode(credentials, UTF_8)
                                                .getBytes(UTF_8)));
        try {
            List<JsonNode> results = Json.streamElements(Json.MAPPER
                            .readTree(postJson(request, Map.of("operation", operation, "objects", objects)))
                            .path("objects"))
                    .toList();
            if (results.size() != objects.size()) {
                throw new CodeHostException("the Git LFS server of " + repository + " answered for " + results.size()
                        + " of " + objects.size() + " objects");
            }
            return results;
        } catch (JsonProcessingException e) {
            throw new CodeHostException("the Git LFS server of " + repository + " returned a body that is not JSON");
        }
    }

    private static HttpRequest.Builder createRequest(JsonNode action) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(action.path("href").asText()));
        action.path("header")
                .propertyStream()
                .filter(header -> !header.getKey().matches("(?i)host|content-length|transfer-encoding"))
                .forEach(header ->
                        request.header(header.getKey(), header.getValue().asText()));
        return request;
    }

    private static String postJson(HttpRequest.Builder request, Object body) {
        return sendRequest(
                request.setHeader("Accept", MEDIA_TYPE)
                        .setHeader("Content-Type", MEDIA_TYPE)
                        .POST(HttpRequest.BodyPublishers.ofString(
                                Json.MAPPER.valueToTree(body).toString())),
                HttpResponse.BodyHandlers.ofString());
    }

    private static <T> T sendRequest(HttpRequest.Builder builder, HttpResponse.BodyHandler<T> handler) {
        HttpRequest request = builder.build();
        // The query of a transfer can hold a credential.
        String description = request.method() + " " + request.uri().getPath();
        HttpResponse<T> response = JsonClient.awaitResponse(
                HTTP.sendAsync(request, handler),
                description,
                request.method().equals("POST") ? Duration.ofMinutes(1) : TRANSFER_TIMEOUT);
        if (response.statusCode() / 100 != 2) {
            throw new CodeHostException(
                    description + " returned status " + response.statusCode(), response.statusCode());
        }
        return response.body();
    }
}
