package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    private final CertificateAuthority authority = new CertificateAuthority();

    @TempDir
    Path serverDirectory;

    @TempDir
    Path clientDirectory;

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
