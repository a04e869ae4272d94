package io.mergeq.codehost.signin;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationRequest;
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
import io.mergeq.codehost.Json;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.Role;
import io.mergeq.config.SignInConfig;
import java.io.IOException;
import java.net.URI;
import java.util.Objects;
import java.util.Optional;

/** The authorization code flow with PKCE, which Gitea and GitHub serve at the same paths. The user's token is not kept. */
public record OAuthClient(CodeHostConfig host, SignInConfig application, URI callbackUrl) {
    private static final int TIMEOUT_MS = 10_000;
    private static final int MAX_TEAM_PAGE_COUNT = 100;

    /** A user of the code host. */
    public record Account(String login, Role role) {}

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

    /** Returns the user who granted {@code code}. Build logs are not public, so a public repository admits only its writers. */
    public Account identifyUser(String code, String codeVerifier) throws SignInException {
        String token = requestToken(code, codeVerifier);
        String login = readResource("/user", token).path("login").asText();
        JsonNode repository = readResource("/repos/" + host.repository(), token);
        String permission = repository.path("private").asBoolean() ? "pull" : "push";
        if (login.isEmpty() || !repository.path("permissions").path(permission).asBoolean()) {
            throw new SignInException(
                    "user " + login + " has no " + permission + " permission on " + host.repository());
        }
        Optional<String> team = application.administratorTeam();
        return new Account(
                login, team.isPresent() && isTeamMember(team.get(), token) ? Role.ADMINISTRATOR : Role.SUBMITTER);
    }

    private String requestToken(String code, String codeVerifier) throws SignInException {
        JsonNode response = sendRequest(new TokenRequest.Builder(
                        URI.create(host.url() + "/login/oauth/access_token"),
                        new ClientSecretPost(
                                new ClientID(application.clientId()),
                                new Secret(application.clientSecret().value())),
                        new AuthorizationCodeGrant(
                                new AuthorizationCode(code), callbackUrl, new CodeVerifier(codeVerifier)))
                .build()
                .toHTTPRequest());
        // GitHub reports an error with status 200.
        if (!response.hasNonNull("access_token")) {
            throw new SignInException("the code host refused the authorization code: "
                    + response.path("error").asText());
        }
        return response.get("access_token").asText();
    }

    private boolean isTeamMember(String expectedTeam, String token) throws SignInException {
        for (int page = 1; page <= MAX_TEAM_PAGE_COUNT; page++) {
            JsonNode teams = readResource("/user/teams?page=" + page, token);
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

    private JsonNode readResource(String path, String token) throws SignInException {
        HTTPRequest request = new HTTPRequest(HTTPRequest.Method.GET, URI.create(host.getApiUrl() + path));
        request.setAuthorization("Bearer " + token);
        return sendRequest(request);
    }

    private static JsonNode sendRequest(HTTPRequest request) throws SignInException {
        request.setAccept("application/json");
        request.setConnectTimeout(TIMEOUT_MS);
        request.setReadTimeout(TIMEOUT_MS);
        request.setFollowRedirects(false);
        try {
            HTTPResponse response = request.send();
            if (!response.indicatesSuccess()) {
                throw new SignInException("the code host answered " + request.getURI() + " with status "
                        + response.getStatusCode() + "; check that you have access to it");
            }
            return Json.MAPPER.readTree(Objects.requireNonNullElse(response.getBody(), ""));
        } catch (IOException e) {
            throw new SignInException("the request to " + request.getURI() + " failed: " + e.getMessage(), e);
        }
    }
}
