package io.mergeq.coordinator.http;

import com.google.common.html.HtmlEscapers;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.mergeq.api.SignInMethods;
import io.mergeq.codehost.signin.OAuthClient;
import io.mergeq.codehost.signin.SignInException;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SignInConfig;
import io.mergeq.config.Token;
import io.mergeq.coordinator.auth.Authenticator;
import io.mergeq.coordinator.auth.Identity;
import io.mergeq.coordinator.auth.SignInLinks;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Signs a browser in through the code host. A cookie holds the attempt, so that any coordinator can serve the callback. */
final class CodeHostSignInRoutes {

    private static final Duration SESSION_LIFETIME = Duration.ofHours(12);

    private static final Duration ATTEMPT_LIFETIME = Duration.ofMinutes(10);
    private static final String COOKIE_NAME = "mergeq-sign-in";
    private static final Pattern ATTEMPT = Pattern.compile(
            "(?<state>[\\w-]+)\\.(?<verifier>[\\w-]{43,128})\\.(?:(?<callback>\\d)\\.(?<origin>\\d)\\.)?(?<client>cli|web)");
    private static final int MAX_CALLBACK_COUNT = 16;

    private final OAuthClient client;
    private final Authenticator authenticator;
    private final SignInLinks links;
    private final SignInUrls urls;
    private final RequestLimit callbacks = new RequestLimit(MAX_CALLBACK_COUNT, "sign-ins");

    private CodeHostSignInRoutes(OAuthClient client, Authenticator authenticator, SignInLinks links, SignInUrls urls) {
        this.urls = urls;
        this.client = client;
        this.authenticator = authenticator;
        this.links = links;
    }

    /** Adds the routes if {@code config} has an OAuth application, and returns the sign-in form's providers. */
    static List<SignInMethods.Provider> registerRoutes(
            RoutesConfig routes,
            CoordinatorConfig config,
            Authenticator authenticator,
            SignInLinks links,
            Supplier<Map<String, CodeHostConfig>> codeHosts) {
        CodeHostConfig host =
                config.repository().flatMap(RepositoryConfig::codeHost).orElse(null);
        if (host == null || host.signIn().isEmpty()) {
            return List.of();
        }
        OAuthClient client = OAuthClient.create(host, codeHosts).orElseThrow();
        CodeHostSignInRoutes handlers =
                new CodeHostSignInRoutes(client, authenticator, links, SignInUrls.create(config, host.publicUrl()));
        routes.get("/auth/login", handlers::startAttempt);
        routes.get(SignInConfig.CALLBACK_PATH, handlers::serveCallback);
        return List.of(new SignInMethods.Provider(
                host.type() == CodeHostConfig.Type.GITEA ? "Gitea" : "GitHub", "auth/login"));
    }

    private void startAttempt(Context context) {
        boolean isCli = context.queryParam("cli") != null;
        // The callback gets only the cookies of its own host. Behind a proxy, the request's host is unknown.
        if (context.queryParam("redirected") == null) {
            int callbackIndex = urls.selectCallbackIndex();
            context.redirect(urls.getUrl(callbackIndex) + "/auth/login?redirected=1&callback=" + callbackIndex
                    + "&origin=" + urls.ownIndex() + (isCli ? "&cli=1" : ""));
            return;
        }
        int callbackIndex = urls.parseIndex(context.queryParam("callback"));
        int originIndex = urls.parseIndex(context.queryParam("origin"));
        String state = Token.generate().value();
        String verifier = Token.generate().value();
        String indexes = callbackIndex + originIndex == 0 ? "" : callbackIndex + "." + originIndex + ".";
        setCookie(context, state + "." + verifier + "." + indexes + (isCli ? "cli" : "web"), ATTEMPT_LIFETIME);
        context.redirect(createClient(callbackIndex)
                .createAuthorizationUrl(state, verifier)
                .toString());
    }

    private OAuthClient createClient(int callbackIndex) {
        return client.withCallbackUrl(URI.create(urls.getUrl(callbackIndex) + SignInConfig.CALLBACK_PATH));
    }

    private void serveCallback(Context context) {
        callbacks.acquirePermit();
        try {
            setCookie(context, "", Duration.ZERO);
            context.contentType("text/plain; charset=utf-8").header("X-Content-Type-Options", "nosniff");
            finishAttempt(context);
        } catch (SignInException e) {
            String retryPath =
                    Objects.requireNonNullElse(context.cookie(COOKIE_NAME), "").endsWith(".cli")
                            ? "login?cli=1"
                            : "login";
            context.status(HttpStatus.FORBIDDEN)
                    .contentType("text/html; charset=utf-8")
                    .header("Content-Security-Policy", "default-src 'none'; style-src 'self'")
                    .result(formatErrorPage(String.valueOf(e.getMessage()), retryPath));
        } finally {
            callbacks.releasePermit();
        }
    }

    private void finishAttempt(Context context) throws SignInException {
        Matcher attempt = ATTEMPT.matcher(Objects.requireNonNullElse(context.cookie(COOKIE_NAME), ""));
        if (!attempt.matches() || !attempt.group("state").equals(context.queryParam("state"))) {
            throw new SignInException("it has expired, or this browser did not start it");
        }
        String grant = context.queryParam("code");
        if (grant == null || grant.isBlank()) {
            throw new SignInException("the code host granted no access");
        }
        OAuthClient.Grant tokens =
                createClient(urls.parseIndex(attempt.group("callback"))).requestGrant(grant, attempt.group("verifier"));
        OAuthClient.Account account = client.identifyUser(tokens);
        String code = links.createCode(
                authenticator.issueSession(new Identity(account.login(), account.role()), tokens, SESSION_LIFETIME));
        if (attempt.group("client").equals("cli")) {
            context.result("Paste this code into your own 'mergeq login'. It signs in as " + account.login()
                    + ", so give it to nobody.\n\n" + code + "\n");
        } else {
            context.redirect(urls.getUrl(urls.parseIndex(attempt.group("origin"))) + "/#sign-in=" + code);
        }
    }

    private static String formatErrorPage(String message, String retryPath) {
        return """
                <!doctype html>
                <html lang="en">
                <meta name="viewport" content="width=device-width, initial-scale=1">
                <title>Sign-in failed · mergeq</title>
                <link rel="stylesheet" href="../page.css">
                <main><section class="card sign-in">
                <h1>Sign in</h1>
                <p class="error" role="alert">The sign-in failed: %s.</p>
                <a class="button" href="%s">Try again</a>
                <a class="button" href="../">Back to mergeq</a>
                </section></main>
                </html>
                """.formatted(HtmlEscapers.htmlEscaper().escape(message), retryPath);
    }

    /** Without a Path attribute, the cookie applies to {@code auth/} under any prefix of a reverse proxy. */
    private void setCookie(Context context, String value, Duration lifetime) {
        String secure = client.callbackUrl().getScheme().equals("https") ? "; Secure" : "";
        context.header("Cache-Control", "no-store")
                .header(
                        "Set-Cookie",
                        COOKIE_NAME + "=" + value + "; Max-Age=" + lifetime.toSeconds() + "; HttpOnly; SameSite=Lax"
                                + secure);
    }
}
