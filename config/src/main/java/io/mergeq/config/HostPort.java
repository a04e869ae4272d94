package io.mergeq.config;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IPv4 address, and a TCP port. */
public record HostPort(String host, int port) {
    public static final String LOOPBACK_HOST = "127.0.0.1";
    public static final int MAX_PORT = 65_535;

    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]*");
    private static final Pattern SYNTAX = Pattern.compile("(" + HOST + "):(\\d{1,5})");
    private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.\\d{1,3}){3}|::1|\\[::1]");

    public HostPort {
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException("port must be between 1 and " + MAX_PORT + ", but was " + port);
        }
    }

    public static HostPort parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("must have the form HOST:PORT, but was '" + text + "'");
        }
        return new HostPort(matcher.group(1), Integer.parseInt(matcher.group(2)));
    }

    public static String parseHost(String text) {
        if (!HOST.matcher(text).matches()) {
            throw new IllegalArgumentException("must be a host name or an IPv4 address, but was '" + text + "'");
        }
        return text;
    }

    /** Returns whether {@code host} is literally a loopback address. Performs no name resolution. */
    public static boolean isLoopback(String host) {
        return LOOPBACK.matcher(host).matches();
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
