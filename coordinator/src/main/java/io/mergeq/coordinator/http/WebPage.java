package io.mergeq.coordinator.http;

import io.javalin.config.JavalinConfig;
import io.javalin.http.staticfiles.Location;
import java.util.Map;

/** Serves the web page's static files. They hold no data, so they need no token. */
final class WebPage {
    private static final String CONTENT_SECURITY_POLICY = String.join(
            "; ",
            "default-src 'none'",
            "script-src 'self'",
            "style-src 'self'",
            "img-src 'self'",
            "connect-src 'self'",
            "base-uri 'none'",
            "form-action 'none'",
            "frame-ancestors 'none'",
            "require-trusted-types-for 'script'",
            "trusted-types 'none'");

    private WebPage() {}

    static void registerFiles(JavalinConfig settings) {
        settings.staticFiles.add(files -> {
            files.location = Location.CLASSPATH;
            files.directory = "/web";
            // Every release's files have the same modification time, so a browser cannot validate a cached copy.
            files.headers = Map.of(
                    "Content-Security-Policy",
                    CONTENT_SECURITY_POLICY,
                    "Cache-Control",
                    "no-store",
                    "Referrer-Policy",
                    "no-referrer",
                    "X-Content-Type-Options",
                    "nosniff");
        });
    }
}
