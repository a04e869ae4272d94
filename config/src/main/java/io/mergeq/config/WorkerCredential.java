package io.mergeq.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * What the token of a worker or a CI job states. The token is signed with the coordinators' peer token, so any coordinator
 * can verify it without a list of workers.
 */
public record WorkerCredential(Kind kind, String subject, long issuedAtMs) {
    /** Stands for the one token that all workers of a cluster created by version 0.2.0 have. */
    static final WorkerCredential SHARED = new WorkerCredential(Kind.SHARED, "", 0);

    private static final String SESSION_SEPARATOR = ":";
    private static final String SIGNATURE_ALGORITHM = "HmacSHA256";
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();
    private static final Pattern SYNTAX = Pattern.compile(
            "mq_1(worker|agent|ticket|job)\\.((?:[\\w-]{4}){0,64}(?:[\\w-]{2,3})?)\\.(\\d{1,18})\\.[\\w-]+");

    /** What the holder may do. */
    public enum Kind {
        /** Opens and uses the sessions of the worker named {@code subject}. */
        WORKER,
        /** Presents tickets. The machines of a CI system hold it, so a ticket that the system displays is not enough. */
        AGENT,
        /** Lets one CI job claim the session {@code subject}. */
        TICKET,
        /** Uses the one session that its holder has claimed. */
        JOB,
        /** Opens and uses any session. */
        SHARED
    }

    /** Returns what {@code token} states, without verifying its signature. */
    public static Optional<WorkerCredential> parseToken(Token token) {
        Matcher matcher = SYNTAX.matcher(token.value());
        if (!matcher.matches()) {
            return Optional.empty();
        }
        return Optional.of(new WorkerCredential(
                Kind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
                new String(Base64.getUrlDecoder().decode(matcher.group(2)), UTF_8),
                Long.parseLong(matcher.group(3))));
    }

    /** Returns an unused session id that only the worker {@code workerName} owns. */
    public static String createSessionId(String workerName) {
        return workerName + SESSION_SEPARATOR + UUID.randomUUID();
    }

    /** Returns the credential of this agent's job for {@code sessionId}. It is revoked together with this one. */
    public WorkerCredential createJobCredential(String sessionId) {
        return new WorkerCredential(Kind.JOB, subject + SESSION_SEPARATOR + sessionId, issuedAtMs);
    }

    /** Returns the {@code sessionId} of {@link #createJobCredential}. */
    public String getJobSessionId() {
        return subject.substring(subject.indexOf(SESSION_SEPARATOR) + 1);
    }

    /** Returns the name under which this credential is revoked. */
    public String getHolderName() {
        return subject.split(SESSION_SEPARATOR, 2)[0];
    }

    public Token createToken(Token peerToken) {
        String statement = "mq_1%s.%s.%s"
                .formatted(
                        kind.name().toLowerCase(Locale.ROOT),
                        ENCODER.encodeToString(subject.getBytes(UTF_8)),
                        issuedAtMs);
        try {
            Mac mac = Mac.getInstance(SIGNATURE_ALGORITHM);
            mac.init(new SecretKeySpec(peerToken.value().getBytes(UTF_8), SIGNATURE_ALGORITHM));
            return new Token(statement + "." + ENCODER.encodeToString(mac.doFinal(statement.getBytes(UTF_8))));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform provides " + SIGNATURE_ALGORITHM, e);
        }
    }

    /** Decides from the id alone, so that a coordinator whose state lags gives the same answer. */
    public boolean ownsSession(String sessionId) {
        return switch (kind) {
            case WORKER -> sessionId.startsWith(subject + SESSION_SEPARATOR);
            case JOB -> sessionId.equals(getJobSessionId());
            case SHARED -> true;
            case AGENT, TICKET -> false;
        };
    }

    public boolean canOpenSession(String workerName) {
        return kind == Kind.SHARED || (kind == Kind.WORKER && subject.equals(workerName));
    }
}
