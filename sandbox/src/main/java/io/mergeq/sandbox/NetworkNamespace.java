package io.mergeq.sandbox;

import java.util.List;

/**
 * A network namespace for one command, with its own loopback interface and ports. slirp4netns(1) makes its outgoing IPv4
 * connections from the node's namespace.
 */
final class NetworkNamespace {
    /** slirp4netns exits when this descriptor is closed, so the sandbox must keep it open. */
    static final String LIFETIME_DESCRIPTOR = "9";

    /** A documentation range (RFC 5737), because the default, 10.0.2.0/24, would hide a subnet of many private networks. */
    private static final String ADDRESS_PREFIX = "198.51.100.";

    /** The first line of {@code /etc/resolv.conf}. This server forwards to the node's, even on a prohibited address. */
    static final String RESOLVER_LINE = "nameserver " + ADDRESS_PREFIX + "3\n";

    /**
     * Link-local addresses, and the metadata services of Alibaba Cloud and Azure, which lie outside them. The loopback range
     * is listed for a socket that is bound to the outgoing interface.
     */
    private static final String PROHIBITED_RANGES = "169.254.0.0/16 100.100.100.200 168.63.129.16 127.0.0.0/8";

    /**
     * Starts slirp4netns once this process has entered its namespaces. It ignores SIGTERM, so that a cancelled command has a
     * network while it cleans up. The pipes are opened again, because Bash closes their duplicates on exec.
     */
    private static final String OUTER_SCRIPT = """
            coproc {
              trap '' TERM
              read -r _ || exit
              messages=$(slirp4netns --configure --mtu=65520 --cidr=%s0/24 --disable-host-loopback \
                --exit-fd=0 --ready-fd=4 $$ tap0 2>&1) || echo "$messages" >&2
            } 4>&1
            exec unshare --map-root-user --net "$@" 8<"/proc/self/fd/${COPROC[0]}" 9>"/proc/self/fd/${COPROC[1]}"
            """.formatted(ADDRESS_PREFIX);

    /** The command cannot remove the routes, because its user namespace is a child of the one that owns them. */
    private static final String INNER_SCRIPT = """
            echo >&9 && [ "$(head -c 1 <&8)" = 1 ] &&
              printf 'route add prohibit %%s\\n' %s | PATH=$PATH:/usr/sbin:/sbin ip -batch - &&
              exec "$@" 8<&-
            """.formatted(PROHIBITED_RANGES);

    private NetworkNamespace() {}

    /** Returns the words that run a command in a new namespace. The command replaces the process that they start. */
    static List<String> createCommandPrefix() {
        return List.of("bash", "--posix", "-c", OUTER_SCRIPT, "bash", "/bin/sh", "-c", INNER_SCRIPT, "sh");
    }
}
