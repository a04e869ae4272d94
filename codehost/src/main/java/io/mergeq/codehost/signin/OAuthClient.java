package io.mergeq.codehost.signin;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.AuthorizationRequest;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.Role;
import io.mergeq.config.SignInConfig;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The authorization code flow with PKCE, which Gitea and GitHub serve at the same paths.  */
public record OAuthClient(
        CodeHostConfig host,
        SignInConfig application,
        URI callbackUrl,
        Supplier<Map<String, CodeHostConfig>> repositories) {
    private static final int TIMEOUT_MS = 10_000;
    private static final int MAX_TEAM_PAGE_COUNT = 100;

    private static final int REPOSITORY_PAGE_SIZE = 50;

    /** What a user may do in a repository. Build logs are not public, so a public repository admits only its writers. */
    public enum Permission {
        READ,
        WRITE
    }

    /**
     * A user of the code host.
     *
     * @param permissions has the keys of {@link #repositories} that admit the user, with the empty string for the repository of {@link #host}
     */
    public record Account(String login, Role role, Map<String, Permission> permissions) {}

    public OAuthClient(CodeHostConfig host, SignInConfig application, URI callbackUrl) {
        this(host, application, callbackUrl, Map::of);
    }

    /** The tokens with which mergeq reads a user's rights. {@code refreshToken} is empty if the access token does not expire. */
    public record Grant(String accessToken, String refreshToken) {
        @Override
        public String toString() {
            return "Grant[redacted]";
        }
    }

    /** Returns empty unless {@code host} has an OAuth application. {@code repositories} returns the cluster's connections by any key. */
    public static Optional<OAuthClient> create(
            CodeHostConfig host, Supplier<Map<String, CodeHostConfig>> repositories) {
        return host.signIn()
                .map(application -> new OAuthClient(
                        host, application, URI.create(host.publicUrl() + SignInConfig.CALLBACK_PATH), repositories));
    }

    public OAuthClient withCallbackUrl(URI url) {
        return new OAuthClient(host, application, url, repositories);
    }

    public URI createAuthorizationUrl(String state, String codeVerifier) {
        // A GitHub App has permissions instead of scopes.
        Scope scope = host.type() == CodeHostConfig.Type.GITEA
                ? new Scope("read:user", "read:organization", "read:repository")
                : null;
        return new AuthorizationRequest.Builder(ResponseType.CODE, new ClientID(application.clientId()))
                .endpointURI(URI.create(host.url() + "/login/oauth/authorize"))
                .redirectionURI(callbackUrl)
                .scope(scope)
                .state(new State(state))
                .codeChallenge(new CodeVerifier(codeVerifier), CodeChallengeMethod.S256)
                .build()
                .toURI();
    }

    /** Exchanges the authorization {@code code}. */
    public Grant requestGrant(String code, String codeVerifier) throws SignInException {
        return requestTokens(
                new AuthorizationCodeGrant(new AuthorizationCode(code), callbackUrl, new CodeVerifier(codeVerifier)));
    }

    public Grant refreshGrant(Grant grant) throws SignInException {
        return requestTokens(new RefreshTokenGrant(new RefreshToken(grant.refreshToken())));
    }

    /** Returns the user of {@code grant}, or throws unless one of the repositories admits that user. */
    public Account identifyUser(Grant grant) throws SignInException {
        try {
            return readAccount(new JsonClient(host.getApiUrl().toString(), grant::accessToken));
        } catch (CodeHostException e) {
            throw new SignInException(e.getMessage() + (e.isRefusal() ? "; check that you have access to it" : ""), e);
        }
    }

    private Account readAccount(JsonClient api) throws SignInException {
        String login = Json.requireValue(api.getJson("/user"), "/login").asText();
        Map<String, Permission> permissions = readFurtherPermissions(api);
        String path = "/repos/" + host.repository();
        Optional<JsonNode> own =
                permissions.isEmpty() ? Optional.of(api.getJson(path)) : api.findJson(path, /* absentStatus= */ 403);
        own.flatMap(OAuthClient::parsePermission).ifPresent(permission -> permissions.put("", permission));
        if (permissions.isEmpty()) {
            throw new SignInException("user " + login + " has no " + (isPrivate(own.orElseThrow()) ? "pull" : "push")
                    + " permission on " + host.repository());
        }
        Optional<String> team = application.administratorTeam();
        return new Account(
                login,
                team.isPresent() && isTeamMember(team.get(), api) ? Role.ADMINISTRATOR : Role.SUBMITTER,
                Map.copyOf(permissions));
    }

    /** Lists the user's repositories, because a request for each of the cluster's would exhaust that user's rate limit. */
    private Map<String, Permission> readFurtherPermissions(JsonClient api) {
        Map<String, String> keysByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        repositories.get().forEach((key, other) -> {
            if (!key.isEmpty() && other.url().equals(host.url())) {
                keysByName.put(other.repository(), key);
            }
        });
        Map<String, Permission> permissions = new HashMap<>();
        if (!keysByName.isEmpty()) {
            String sizeParameter = host.type() == CodeHostConfig.Type.GITEA ? "limit" : "per_page";
            for (JsonNode repository : api.listPages(
                    "/user/repos?" + sizeParameter + "=" + REPOSITORY_PAGE_SIZE, REPOSITORY_PAGE_SIZE, "")) {
                String key = keysByName.get(repository.path("full_name").asText());
                if (key != null) {
                    parsePermission(repository).ifPresent(permission -> permissions.put(key, permission));
                }
            }
        }
        return permissions;
    }

    private static Optional<Permission> parsePermission(JsonNode repository) {
        if (repository.at("/permissions/push").asBoolean()) {
            return Optional.of(Permission.WRITE);
        }
        return Optional.of(Permission.READ)
                .filter(unused -> isPrivate(repository)
                        && repository.at("/permissions/pull").asBoolean());
    }

    private static boolean isPrivate(JsonNode repository) {
        return Json.requireValue(repository, "/private").asBoolean();
    }

    private Grant requestTokens(AuthorizationGrant grant) throws SignInException {
        JsonNode response = sendRequest(new TokenRequest.Builder(
                        URI.create(host.url() + "/login/oauth/access_token"),
                        new ClientSecretPost(
                                new ClientID(application.clientId()),
                                new Secret(application.clientSecret().value())),
                        grant)
                .build()
                .toHTTPRequest());
        // GitHub reports an error with status 200.
        if (!response.hasNonNull("access_token")) {
            throw new SignInException("the code host refused the authorization:  "
                    + response.path("error").asText());
        }
        return new Grant(
                response.get("access_token").asText(),
                response.path("refresh_token").asText());
    }

    private boolean isTeamMember(String expectedTeam, JsonClient api) {
        for (int page = 1; page <= MAX_TEAM_PAGE_COUNT; page++) {
            List<JsonNode> teams = api.listElements("/user/teams?page=" + page);
            if (teams.isEmpty()) {
                break;
            }
            for (JsonNode team : teams) {
                String name = host.type() == CodeHostConfig.Type.GITEA
                        ? team.at("/organization/username").asText() + "/"
                                + team.path("name").asText()
                        : team.at("/organization/login").asText() + "/"
                                + team.path("slug").asText();
                if (name.equalsIgnoreCase(expectedTeam)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static JsonNode sendRequest(HTTPRequest request) throws SignInException {
        request.setAccept("application/json");
        request.setConnectTimeout(TIMEOUT_MS);
        request.setReadTimeout(TIMEOUT_MS);
        request.setFollowRedirects(false);
        try {
            HTTPResponse response = request.send();
            if (!response.indicatesSuccess()) {
                String message =
                        "the code host answered " + request.getURI() + " with status " + response.getStatusCode();
                throw new SignInException(message, new CodeHostException(message, response.getStatusCode()));
            }
            return Json.MAPPER.readTree(Objects.requireNonNullElse(response.getBody(), ""));
        } catch (IOException e) {
            throw new SignInException("the request to " + request.getURI() + " failed: " + e.getMessage(), e);
        }
    }
}
