package io.mergeq.config;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * How a client, worker or peer verifies coordinators.
 *
 * @param trustedCertificate a PEM file with the only certificate authorities to trust
 */
public record ClientTls(Path trustedCertificate) {
    public TrustManagerFactory createTrustManagerFactory() {
        try {
            KeyStore store = PemFiles.createEmptyKeyStore();
            for (Certificate certificate : PemFiles.readCertificates(trustedCertificate)) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return factory;
        } catch (GeneralSecurityException | IOException e) {
            throw new ConfigException(trustedCertificate + ": cannot be used as a trusted certificate: " + e, e);
        }
    }

    public SSLContext createSslContext() {
        return createSslContext(null);
    }

    SSLContext createSslContext(@Nullable KeyManagerFactory identity) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(
                    identity == null ? null : identity.getKeyManagers(),
                    createTrustManagerFactory().getTrustManagers(),
                    null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform provides TLS", e);
        }
    }

    static ClientTls read(YamlSection section) {
        return new ClientTls(section.requirePath("trusted_certificate"));
    }

    YamlDocument toYaml() {
        return new YamlDocument().putField("trusted_certificate", trustedCertificate);
    }
}
