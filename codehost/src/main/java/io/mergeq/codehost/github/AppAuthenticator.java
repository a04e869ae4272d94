package io.mergeq.codehost.github;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** Obtains the tokens of a GitHub App for one repository. Thread-safe. */
final class AppAuthenticator {
    /** An installation token is valid for one hour. */
    private static final Duration TOKEN_REUSE_TIME = Duration.ofMinutes(40);

    /** GitHub accepts a JWT that expires within 10 minutes, and recommends this allowance for clock drift. */
    private static final long CLOCK_DRIFT_S = 60;

    private static final long JWT_LIFETIME_S = 480;

    private final CodeHostConfig config;
    private final int appId;
    private final PrivateKey privateKey;
    private final JsonClient appClient;
    private String installationToken = "";

    /** On the wall clock, which also advances while the machine is suspended. */
    private Range<Instant> reuseInterval = Range.closedOpen(Instant.EPOCH, Instant.EPOCH);

    AppAuthenticator(CodeHostConfig config) {
        CodeHostCredentials.App app = (CodeHostCredentials.App) config.credentials();
        this.config = config;
        this.appId = app.id();
        this.privateKey = app.readPrivateKey();
        this.appClient = new JsonClient(config.getApiUrl().toString(), this::createJwt);
    }

    int getAppId() {
        return appId;
    }

    /** Returns the client for the routes that authenticate the App itself, and not its installation. */
    JsonClient getAppClient() {
        return appClient;
    }

    synchronized String getInstallationToken() {
        Instant now = Instant.now();
        if (installationToken.isEmpty() || !reuseInterval.contains(now)) {
            installationToken = createInstallationToken();
            reuseInterval = Range.closedOpen(now, now.plus(TOKEN_REUSE_TIME));
        }
        return installationToken;
    }

    /** Returns a client that acts as the installation. GitHub invalidates a token early if the installation is edited. */
    JsonClient createInstallationClient(String baseUrl) {
        return new JsonClient(baseUrl, this::getInstallationToken, this::invalidateToken);
    }

    private synchronized boolean invalidateToken(String token) {
        if (token.equals(installationToken)) {
            installationToken = "";
        }
        return true;
    }

    JsonNode readInstallation() {
        return appClient
                .findJson("/repos/" + config.repository() + "/installation")
                .orElseThrow(() -> new CodeHostException(
                        "GitHub App " + appId + " is not installed on " + config.repository(), 404));
    }

    private String createInstallationToken() {
        String name = config.repository().substring(config.repository().indexOf('/') + 1);
        String path = "/app/installations/" + readInstallation().path("id").asLong() + "/access_tokens";
        try {
            return requestToken(path, Map.of("repositories", List.of(name)));
        } catch (CodeHostException e) {
            if (e.getHttpStatus() != 422) {
                throw e;
            }
            // The repository has been renamed. Its old URL leads to its id.
            String token = requestToken(path, Map.of("permissions", Map.of("metadata", "read")));
            JsonNode id = Json.requireValue(
                    JsonClient.forRepository(config, () -> token).getJson(""), "/id");
            return requestToken(path, Map.of("repository_ids", List.of(id)));
        }
    }

    private String requestToken(String path, Map<String, Object> scope) {
        return Json.requireValue(appClient.sendJson("POST", path, scope), "/token")
                .asText();
    }

    private String createJwt() {
        long nowS = Instant.now().getEpochSecond();
        String content = encodeJson(Map.of("alg", "RS256", "typ", "JWT")) + "."
                + encodeJson(Map.of("iss", appId, "iat", nowS - CLOCK_DRIFT_S, "exp", nowS + JWT_LIFETIME_S));
        try {
            Signature signature = Signature.getInstance("SHA256withRSA");
            signature.initSign(privateKey);
            signature.update(content.getBytes(UTF_8));
            return content + "." + encodeBytes(signature.sign());
        } catch (GeneralSecurityException e) {
            throw new CodeHostException("app_private_key is not a usable RSA key: " + e.getMessage());
        }
    }

    private static String encodeJson(Map<String, Object> fields) {
        return encodeBytes(Json.MAPPER.valueToTree(fields).toString().getBytes(UTF_8));
    }

    private static String encodeBytes(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
