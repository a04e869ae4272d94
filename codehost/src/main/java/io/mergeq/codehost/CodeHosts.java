package io.mergeq.codehost;

import io.mergeq.codehost.gitea.GiteaHost;
import io.mergeq.codehost.github.GitHubHost;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.LandingConfig;

/** Creates the client for a configured code host. */
public final class CodeHosts {
    private CodeHosts() {}

    /** Returns a client without contacting the host. */
    public static CodeHost createClient(CodeHostConfig config, LandingConfig landing) {
        return switch (config.type()) {
            case GITEA -> new GiteaHost(config, landing);
            case GITHUB -> new GitHubHost(config, landing);
        };
    }
}
