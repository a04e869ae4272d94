package io.mergeq.config;

import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One receiver of notifications. {@code url} and {@code secret} are secrets, so neither {@link #toString} nor an error shows them.
 *
 * @param secret a secret of the Standard Webhooks specification
 * @param queues empty for all queues. The name of a pattern includes the queues of its branches
 * @param tls empty to trust the authorities of the JVM
 */
public record ReceiverConfig(
        String name,
        URI url,
        Optional<Token> secret,
        List<NotificationType> events,
        List<String> queues,
        Optional<ClientTls> tls) {
    static final String SECRET_PREFIX = "whsec_";

    private static final int MIN_KEY_BYTES = 24;
    private static final Pattern QUEUE_NAME = Pattern.compile("[A-Za-z0-9][!-~&&[^*]]*");

    /** A null {@code queue} concerns the whole cluster, and passes every filter. */
    public boolean acceptsEvent(NotificationType type, @Nullable String queue) {
        return queue == null
                || (events.contains(type)
                        && (queues.isEmpty()
                                || queues.stream()
                                        .anyMatch(name -> queue.equals(name) || queue.startsWith(name + "/"))));
    }

    public Optional<byte[]> findSigningKey() {
        return secret.map(token -> decodeKey(token.value()));
    }

    static ReceiverConfig read(YamlSection section) {
        ReceiverConfig config = new ReceiverConfig(
                section.requireValue("name", Values::parseName),
                section.requireValue("url", ReceiverConfig::parseUrl),
                section.findValue("secret", ReceiverConfig::parseSecret),
                section.findNonEmptyList("events", text -> Values.parseChoice(text, NotificationType.values()))
                        .orElse(List.of(NotificationType.values())),
                section.findNonEmptyList("queues", ReceiverConfig::parseQueueName)
                        .orElse(List.of()),
                section.findSection("tls", ClientTls::read));
        config.tls.ifPresent(ClientTls::createTrustManagerFactory);
        return config;
    }

    private static URI parseUrl(String text) {
        URI url = HttpTemplate.parseUrl(text);
        // The HTTP client would silently omit the user information and the fragment.
        if (url.getRawUserInfo() != null || url.getRawFragment() != null || url.getPort() > HostPort.MAX_PORT) {
            throw new IllegalArgumentException(
                    "must have no user name, no password, no '#' and no port above " + HostPort.MAX_PORT);
        }
        return url;
    }

    private static Token parseSecret(String text) {
        if (!text.matches(SECRET_PREFIX + "[A-Za-z0-9+/]++={0,2}") || decodeKey(text).length < MIN_KEY_BYTES) {
            throw new IllegalArgumentException("must be " + SECRET_PREFIX + " and the Base64 of at least "
                    + MIN_KEY_BYTES + " bytes, as from 'openssl rand -base64 32'");
        }
        return new Token(text);
    }

    private static byte[] decodeKey(String secret) {
        return Base64.getDecoder().decode(secret.substring(SECRET_PREFIX.length()));
    }

    private static String parseQueueName(String text) {
        if (!QUEUE_NAME.matcher(text).matches()) {
            throw new IllegalArgumentException("must be the name of one queue, but was '" + text
                    + "'; the name of a pattern includes its branches, and omitting the field selects all queues");
        }
        return text;
    }

    @Override
    public String toString() {
        return "receiver " + name;
    }
}
