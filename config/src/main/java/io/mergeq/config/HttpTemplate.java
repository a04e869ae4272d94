package io.mergeq.config;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * An HTTP request that an operator has written. The path, the query and the body may have placeholders of the form {@code ${NAME}}.
 * The URL and the headers may hold the credentials of a CI system.
 */
public record HttpTemplate(
        String method, String url, List<Map.Entry<String, String>> headers, String body, Optional<ClientTls> tls) {
    /** Its group 1 is the name. */
    public static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{([^}]*)}");

    private static final String[] METHODS = {"POST", "PUT", "PATCH", "DELETE"};

    /** Returns the names of the placeholders in the URL and the body. */
    public List<String> listPlaceholders() {
        return PLACEHOLDER
                .matcher(url + " " + body)
                .results()
                .map((MatchResult match) -> match.group(1))
                .toList();
    }

    public HttpTemplate withTls(ClientTls newTls) {
        return new HttpTemplate(method, url, headers, body, Optional.of(newTls));
    }

    static HttpTemplate read(YamlSection section) {
        return new HttpTemplate(
                section.findValue("method", text -> Values.parseChoice(text, METHODS))
                        .orElse("POST"),
                section.requireValue("url", HttpTemplate::parseUrlTemplate),
                section.findList("headers", HttpTemplate::parseHeader),
                section.findValue("body", text -> text).orElse(""),
                section.findSection("tls", ClientTls::read));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("method", method)
                .putField("url", url)
                .putField(
                        "headers",
                        headers.stream()
                                .map(header -> header.getKey() + ": " + header.getValue())
                                .toList())
                .putFieldIfPresent("body", Optional.of(body).filter(text -> !text.isEmpty()))
                .putFieldIfPresent("tls", tls.map(ClientTls::toYaml));
    }

    static URI parseUrl(String text) {
        URI url;
        try {
            url = new URI(text);
        } catch (URISyntaxException e) {
            // The exception's message would repeat the URL, which may hold credentials.
            throw new IllegalArgumentException("must be a valid URL: " + e.getReason() + " at index " + e.getIndex());
        }
        if (url.getHost() == null || !text.matches(HostPort.isLoopback(url.getHost()) ? "https?:.*" : "https:.*")) {
            throw new IllegalArgumentException("must be an https URL, or an http URL with a loopback host");
        }
        return url;
    }

    static Map.Entry<String, String> parseHeader(String text) {
        if (!text.matches("[\\w-]+: *[!-~][ -~]*")) {
            throw new IllegalArgumentException("must have the form 'Name: value'");
        }
        String[] parts = text.split(": *", 2);
        return Map.entry(parts[0], parts[1]);
    }

    /** A placeholder must not decide which server gets the credentials. */
    private static String parseUrlTemplate(String text) {
        if (text.matches("[^/]*//[^/?]*\\$\\{.*")) {
            throw new IllegalArgumentException("must have placeholders only in its path and query");
        }
        parseUrl(PLACEHOLDER.matcher(text).replaceAll("0"));
        return text;
    }

    @Override
    public String toString() {
        return method + " to "
                + URI.create(PLACEHOLDER.matcher(url).replaceAll("0")).getHost();
    }
}
