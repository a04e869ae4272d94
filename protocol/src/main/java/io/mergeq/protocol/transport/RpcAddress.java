package io.mergeq.protocol.transport;

import io.grpc.netty.shaded.io.netty.util.NetUtil;
import java.net.InetAddress;

/** The host and port of a coordinator's gRPC server. */
public record RpcAddress(String host, int port) {
    /** Returns whether {@code host} is "localhost" or a loopback literal. DNS is not trusted with this decision. */
    public boolean isLoopback() {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
    }

    @Override
    public String toString() {
        return NetUtil.toSocketAddressString(host, port);
    }
}
