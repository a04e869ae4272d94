package io.mergeq.config;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How one user reaches the HTTP API.
 *
 * @param urls the base URL of every coordinator, without a trailing slash
 * @param tls if empty, {@code https} URLs are verified with the JVM's default certificate authorities
 */
public record ClientConfig(List<URI> urls, Token token, Optional<ClientTls> tls) {
    private static final String FORMAT = "mergeq-client/1";

    public ClientConfig {
        urls = List.copyOf(urls);
    }

    public static ClientConfig load(Path file) {
        return YamlSection.readFile(
                file,
                FORMAT,
                section -> new ClientConfig(
                        section.requireList("urls", ClientConfig::parseUrl),
                        section.requireValue("token", Token::parse),
                        section.findSection("tls", ClientTls::read)));
    }

    public static URI parseUrl(String text) {
        URI url = URI.create(text.endsWith("/") ? text.substring(0, text.length() - 1) : text);
        String host = url.getHost();
        if (host != null
                && ("https".equals(url.getScheme()) || ("http".equals(url.getScheme()) && HostPort.isLoopback(host)))) {
            return url;
        }
        throw new IllegalArgumentException(
                "must be an https URL, or an http URL with a loopback host, but was '" + text + "'");
    }

    public void save(Path file) throws IOException {
        new YamlDocument()
                .putField("format", FORMAT)
                .putField("urls", urls)
                .putField("token", token.value())
                .putFieldIfPresent("tls", tls.map(ClientTls::toYaml))
                .writeFile(file);
    }
}
