package io.mergeq.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads certificates and private keys in PEM format. */
final class PemFiles {
    private static final Pattern PRIVATE_KEY =
            Pattern.compile("-{5}BEGIN PRIVATE KEY-{5}([^-]+)-{5}END PRIVATE KEY-{5}");

    private PemFiles() {}

    static List<Certificate> readCertificates(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            List<Certificate> certificates =
                    List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(input));
            if (certificates.isEmpty()) {
                throw new ConfigException(file + ": contains no certificate");
            }
            return certificates;
        } catch (CertificateException e) {
            throw new ConfigException(file + ": invalid X.509 certificate: " + e.getMessage(), e);
        } catch (IOException e) {
            throw ConfigException.forUnreadableFile(file, e);
        }
    }

    static PrivateKey readPrivateKey(Path file, String algorithm) {
        try {
            Matcher matcher = PRIVATE_KEY.matcher(Files.readString(file));
            if (!matcher.find()) {
                throw new ConfigException(file + ": contains no unencrypted PKCS #8 private key");
            }
            return KeyFactory.getInstance(algorithm)
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new ConfigException(file + ": invalid " + algorithm + " private key: " + e.getMessage(), e);
        } catch (IOException e) {
            throw ConfigException.forUnreadableFile(file, e);
        }
    }

    static KeyStore createEmptyKeyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        return store;
    }
}
