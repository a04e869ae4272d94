package io.mergeq.config;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * A new certificate authority for one cluster. Its private key exists only in memory, so it cannot leak later. Its
 * certificates have the key identifiers and key usages that strict verifiers require (RFC 5280).
 */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3_650);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

    /** Unique, because a verifier that trusts several authorities looks up an issuer by its name. */
    private final X500Name name = new X500Name("CN=mergeq authority " + UUID.randomUUID());

    private final KeyPair keyPair = generateKeyPair();
    private final String certificatePem;

    public CertificateAuthority() throws IOException {
        certificatePem = issueCertificate(
                name,
                keyPair.getPublic(),
                Extension.create(Extension.basicConstraints, true, new BasicConstraints(0)),
                Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    /** Writes {@code ca.pem} to {@code directory}. */
    public ClientTls writeClientTls(Path directory) throws IOException {
        ClientTls tls = new ClientTls(directory.resolve("ca.pem"));
        PrivateFiles.replaceFile(tls.trustedCertificate(), certificatePem);
        return tls;
    }

    /** Issues a certificate for {@code host}, and writes it, its key and {@code ca.pem} to {@code directory}. */
    public ServerTls writeServerTls(Path directory, String host) throws IOException {
        KeyPair serverKeyPair = generateKeyPair();
        GeneralName hostName =
                new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
        String serverCertificatePem = issueCertificate(
                new X500Name("CN=mergeq coordinator"),
                serverKeyPair.getPublic(),
                Extension.create(Extension.subjectAlternativeName, false, new GeneralNames(hostName)),
                Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature)),
                Extension.create(
                        Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth)));
        ServerTls tls = new ServerTls(
                directory.resolve("certificate.pem"), directory.resolve("key.pem"), writeClientTls(directory));
        PrivateFiles.replaceFile(tls.certificate(), serverCertificatePem);
        PrivateFiles.replaceFile(
                tls.privateKey(),
                formatPem("PRIVATE KEY", serverKeyPair.getPrivate().getEncoded()));
        return tls;
    }

    /** Returns the certificate in the PEM format. */
    private String issueCertificate(X500Name subject, PublicKey subjectKey, Extension... extensions)
            throws IOException {
        Instant now = Instant.now();
        X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                name,
                BigInteger.valueOf(new SecureRandom().nextLong(1, Long.MAX_VALUE)),
                Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                Date.from(now.plus(VALIDITY)),
                subject,
                subjectKey);
        for (Extension extension : extensions) {
            builder.addExtension(extension);
        }
        try {
            JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
            builder.addExtension(
                    Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(subjectKey));
            builder.addExtension(
                    Extension.authorityKeyIdentifier,
                    false,
                    identifiers.createAuthorityKeyIdentifier(keyPair.getPublic()));
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate());
            return formatPem("CERTIFICATE", builder.build(signer).getEncoded());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("this Java installation cannot sign with ECDSA", e);
        }
    }

    private static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this Java installation cannot generate a key on the curve secp256r1", e);
        }
    }

    private static String formatPem(String label, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(label, content));
        }
        return text.toString();
    }
}
