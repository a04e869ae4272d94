package io.mergeq.config;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import okhttp3.tls.HeldCertificate;

/** A new certificate authority for one cluster. Its private key exists only in memory, so it cannot leak later. */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3_650);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

    private final HeldCertificate authority = createBuilder("mergeq certificate authority")
            .certificateAuthority(0)
            .build();

    /** Writes {@code ca.pem} to {@code directory}. */
    public ClientTls writeClientTls(Path directory) throws IOException {
        ClientTls tls = new ClientTls(directory.resolve("ca.pem"));
        PrivateFiles.write(tls.trustedCertificate(), authority.certificatePem());
        return tls;
    }

    /** Issues a certificate for {@code host}, and writes it, its key and {@code ca.pem} to {@code directory}. */
    public ServerTls writeServerTls(Path directory, String host) throws IOException {
        HeldCertificate issued = createBuilder("mergeq coordinator")
                .addSubjectAlternativeName(host)
                .signedBy(authority)
                .build();
        ServerTls tls = new ServerTls(
                directory.resolve("certificate.pem"), directory.resolve("key.pem"), writeClientTls(directory));
        PrivateFiles.write(tls.certificate(), issued.certificatePem());
        PrivateFiles.write(tls.privateKey(), issued.privateKeyPkcs8Pem());
        return tls;
    }

    private static HeldCertificate.Builder createBuilder(String commonName) {
        Instant now = Instant.now();
        return new HeldCertificate.Builder()
                .commonName(commonName)
                .serialNumber(new SecureRandom().nextLong(1, Long.MAX_VALUE))
                .validityInterval(
                        now.minus(CLOCK_SKEW_ALLOWANCE).toEpochMilli(),
                        now.plus(VALIDITY).toEpochMilli());
    }
}
