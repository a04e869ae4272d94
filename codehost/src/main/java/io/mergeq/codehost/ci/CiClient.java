package io.mergeq.codehost.ci;

import io.mergeq.config.CiCancellation;
import io.mergeq.config.CiConfig;

/**
 * The access to one repository's CI.
 *
 * @param canceller {@link CiCanceller#UNSUPPORTED} if the CI's runs cannot be stopped
 */
public record CiClient(CiHost host, CiReporter reporter, CiCanceller canceller) {
    /** Returns the client for {@code config} without contacting {@code host}. */
    public static CiClient create(CiHost host, CiConfig config) {
        if (config.usesActions()) {
            return new CiClient(host, new CiReporter.Actions(), host.getActionsCanceller());
        }
        return new CiClient(
                host,
                config.reporter() instanceof CiConfig.Account account
                        ? new CiReporter.Account(account.login())
                        : new CiReporter.App(((CiConfig.App) config.reporter()).id()),
                config.cancellation()
                        .map(cancellation -> createCanceller(host, cancellation))
                        .orElse(CiCanceller.UNSUPPORTED));
    }

    private static CiCanceller createCanceller(CiHost host, CiCancellation cancellation) {
        return cancellation instanceof CiCancellation.Buildbot buildbot
                ? new BuildbotCanceller(buildbot.url(), buildbot.login())
                : new HttpCanceller(host, (CiCancellation.HttpRequest) cancellation);
    }
}
