package io.mergeq.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LinkProxyTest {
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void resetClosesTheConnectionToASilentTarget() throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        int port = LoopbackPorts.findFreeRange(1);
        try (ServerSocket listener = new ServerSocket(0, 0, host);
                LinkProxy proxy = new LinkProxy(port, listener.getLocalPort(), new Link(), new Link());
                Socket client = new Socket(host, port);
                Socket target = listener.accept()) {
            client.getOutputStream().write(1);
            assertThat(target.getInputStream().read()).isEqualTo(1);

            proxy.resetConnections();

            assertThat(client.getInputStream().read()).isEqualTo(-1);
        }
    }
}
