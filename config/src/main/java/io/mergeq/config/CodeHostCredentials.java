package io.mergeq.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** How coordinators authenticate to the code host. */
public sealed interface CodeHostCredentials {
    /** The access token of a Gitea account. */
    record AccessToken(Token token) implements CodeHostCredentials {
        public static AccessToken parse(String text) {
            return new AccessToken(Token.parse(text));
        }
    }

    /** A GitHub App that is installed on the repository. */
    record App(int id, Path privateKeyFile) implements CodeHostCredentials {
        /** Reads the key, which GitHub issues in PKCS #1 format. PKCS #8 is accepted too. */
        public PrivateKey readPrivateKey() {
            try (PEMParser parser = new PEMParser(Files.newBufferedReader(privateKeyFile))) {
                Object content = parser.readObject();
                Object key = content instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : content;
                if (key instanceof PrivateKeyInfo keyInfo) {
                    return new JcaPEMKeyConverter().getPrivateKey(keyInfo);
                }
                throw new ConfigException(privateKeyFile + ": contains no unencrypted private key in PEM format");
            } catch (IOException e) {
                throw ConfigException.forUnreadableFile(privateKeyFile, e);
            }
        }
    }

    static CodeHostCredentials read(YamlSection section, CodeHostConfig.Type type) {
        return switch (type) {
            case GITEA -> section.requireValue("token", AccessToken::parse);
            case GITHUB ->
                new App(
                        section.requireValue("app_id", Values::parsePositiveInt),
                        section.requirePath("app_private_key"));
        };
    }
}
