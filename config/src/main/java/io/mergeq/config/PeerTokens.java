package io.mergeq.config;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The cluster's secret, and during a rotation its successor or predecessor.
 *
 * @param current a coordinator presents it to its peers, signs the tokens of workers with it, and encrypts sessions with it
 * @param next accepted before any coordinator uses it
 * @param previous accepted until nothing uses it
 */
public record PeerTokens(Token current, Optional<Token> next, Optional<Token> previous) {
    public static PeerTokens of(Token current) {
        return new PeerTokens(current, Optional.empty(), Optional.empty());
    }

    /** Returns {@link #current} first. */
    public List<Token> listAcceptedTokens() {
        return Stream.of(Optional.of(current), next, previous)
                .flatMap(Optional::stream)
                .toList();
    }

    /** Compares digests, so that its duration reveals nothing about a token. */
    public boolean acceptsToken(String token) {
        return listAcceptedTokens().stream().map(Token::computeHash).anyMatch(new Token(token).computeHash()::equals);
    }

    static PeerTokens read(YamlSection section) {
        return new PeerTokens(
                section.requireValue("peer_token", Token::parse),
                section.findValue("next_peer_token", Token::parse),
                section.findValue("previous_peer_token", Token::parse));
    }

    YamlDocument toYaml() {
        return new YamlDocument()
                .putField("peer_token", current.value())
                .putFieldIfPresent("next_peer_token", next.map(Token::value))
                .putFieldIfPresent("previous_peer_token", previous.map(Token::value));
    }
}
