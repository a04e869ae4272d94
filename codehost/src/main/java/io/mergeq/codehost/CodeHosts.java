package io.mergeq.codehost;

import com.google.common.base.Ascii;
import com.google.common.base.Ticker;
import io.mergeq.codehost.gitea.GiteaHost;
import io.mergeq.codehost.github.GitHubHost;
import io.mergeq.codehost.github.InstallationLimits;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.LandingConfig;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Creates the clients of one process, so that they share the limits that a host counts for each account. Thread-safe. */
public final class CodeHosts {
    private final Map<Installation, InstallationLimits> limitsByInstallation = new ConcurrentHashMap<>();

    /** An App has one installation for each owner of repositories. */
    private record Installation(URI url, int appId, String owner) {}

    /** Returns a client that shares its limits with no other, without contacting the host. */
    public static CodeHost createClient(CodeHostConfig config, LandingConfig landing) {
        return new CodeHosts().createSharedClient(config, landing);
    }

    /** Returns a client for the default branch, without contacting the host. */
    public CodeHost createSharedClient(CodeHostConfig config, LandingConfig landing) {
        return switch (config.type()) {
            case GITEA -> new GiteaHost(config, landing);
            case GITHUB -> new GitHubHost(config, landing, getLimits(config));
        };
    }

    private InstallationLimits getLimits(CodeHostConfig config) {
        String owner = config.repository().substring(0, config.repository().indexOf('/'));
        return limitsByInstallation.computeIfAbsent(
                new Installation(
                        config.url(), ((CodeHostCredentials.App) config.credentials()).id(), Ascii.toLowerCase(owner)),
                unused -> new InstallationLimits(Ticker.systemTicker()));
    }
}
