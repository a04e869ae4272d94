package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x509.Extension;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    private final CertificateAuthority authority;

    @TempDir
    Path serverDirectory;

    @TempDir
    Path clientDirectory;

    TlsTest() throws IOException {
        authority = new CertificateAuthority();
    }

    @Test
    void connectsToServerOfTrustedAuthority() throws IOException {
        assertThat(sendRequest(HostPort.LOOPBACK_HOST, authority)).isEqualTo(HttpURLConnection.HTTP_NOT_FOUND);
    }

    @Test
    void rejectsServerOfAnotherAuthority() {
        assertThatThrownBy(() -> sendRequest(HostPort.LOOPBACK_HOST, new CertificateAuthority()))
                .hasMessageContaining("PKIX");
    }

    @Test
    void rejectsCertificateForAnotherHost() {
        assertThatThrownBy(() -> sendRequest("other.invalid", authority)).hasMessageContaining("subject alternative");
    }

    @Test
    void trustsEveryAuthorityInOneFile() throws Exception {
        List<ServerTls> servers = List.of(
                authority.writeServerTls(serverDirectory, "first.invalid"),
                new CertificateAuthority().writeServerTls(clientDirectory, "second.invalid"));
        Path bundle = Files.writeString(
                clientDirectory.resolve("bundle.pem"),
                Files.readString(servers.get(0).trust().trustedCertificate())
                        + Files.readString(servers.get(1).trust().trustedCertificate()));
        X509TrustManager trustManager = (X509TrustManager)
                new ClientTls(bundle).createTrustManagerFactory().getTrustManagers()[0];

        assertThat(trustManager.getAcceptedIssuers())
                .extracting(X509Certificate::getSubjectX500Principal)
                .hasSize(2)
                .doesNotHaveDuplicates();
        for (ServerTls server : servers) {
            X509Certificate[] chain = {readCertificate(server.certificate())};
            assertThatCode(() -> trustManager.checkServerTrusted(chain, "ECDHE_ECDSA"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void certificatesHaveExtensionsThatStrictVerifiersRequire() throws IOException {
        ServerTls server = authority.writeServerTls(serverDirectory, "queue.invalid");
        X509Certificate issuer = readCertificate(server.trust().trustedCertificate());

        assertThat(issuer.getCriticalExtensionOIDs())
                .contains(Extension.basicConstraints.getId(), Extension.keyUsage.getId());
        assertThat(issuer.getNonCriticalExtensionOIDs()).contains(Extension.subjectKeyIdentifier.getId());
        assertThat(readCertificate(server.certificate()).getNonCriticalExtensionOIDs())
                .contains(Extension.authorityKeyIdentifier.getId());
    }

    private static X509Certificate readCertificate(Path file) {
        return (X509Certificate) PemFiles.readCertificates(file).get(0);
    }

    private int sendRequest(String certifiedHost, CertificateAuthority trustedAuthority) throws IOException {
        HttpsServer server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(
                authority.writeServerTls(serverDirectory, certifiedHost).createSslContext()));
        server.start();
        try {
            URI url = URI.create("https://127.0.0.1:" + server.getAddress().getPort() + "/");
            HttpsURLConnection connection = (HttpsURLConnection) url.toURL().openConnection();
            connection.setSSLSocketFactory(trustedAuthority
                    .writeClientTls(clientDirectory)
                    .createSslContext()
                    .getSocketFactory());
            return connection.getResponseCode();
        } finally {
            server.stop(0);
        }
    }
}
