package io.mergeq.config;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/**
 * A coordinator's TLS material, for both HTTP and gRPC.
 *
 * @param certificate a PEM file with the coordinator's certificate, followed by any intermediates
 * @param privateKey a PEM file with the unencrypted PKCS #8 key
 * @param trust how this coordinator verifies its peers
 */
public record ServerTls(Path certificate, Path privateKey, ClientTls trust) {
    public KeyManagerFactory createKeyManagerFactory() {
        List<Certificate> chain = PemFiles.readCertificates(certificate);
        PrivateKey key =
                PemFiles.readPrivateKey(privateKey, chain.get(0).getPublicKey().getAlgorithm());
        try {
            char[] emptyPassword = {};
            KeyStore store = PemFiles.createEmptyKeyStore();
            store.setKeyEntry("coordinator", key, emptyPassword, chain.toArray(Certificate[]::new));
            KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(store, emptyPassword);
            return factory;
        } catch (GeneralSecurityException | IOException e) {
            throw new ConfigException(certificate + ": cannot be used with " + privateKey + ": " + e, e);
        }
    }

    public SSLContext createSslContext() {
        return trust.createSslContext(createKeyManagerFactory());
    }

    static ServerTls read(YamlSection section) {
        return new ServerTls(
                section.requirePath("certificate"), section.requirePath("private_key"), ClientTls.read(section));
    }

    YamlDocument toYaml() {
        return trust.toYaml().putField("certificate", certificate).putField("private_key", privateKey);
    }
}
