package io.mergeq.cli.client;

import io.mergeq.api.ApiJson;
import io.mergeq.api.MainlineStatus;
import io.mergeq.cli.Table;
import io.mergeq.core.MainlineRewrite;
import java.time.Instant;
import java.util.stream.Collectors;

/** Describes the git remote. */
final class MainlineText {
    private static final int SHORT_COMMIT_LENGTH = 12;

    private MainlineText() {}

    static void addRows(Table fields, MainlineStatus mainline) {
        if (mainline.commit() != null) {
            fields.addRow(
                    "Mainline",
                    shortenCommit(mainline.commit()) + " " + ApiJson.formatEnum(mainline.health()) + ", "
                            + mainline.landingCount() + " landing, " + mainline.heldCount() + " held");
        }
        MainlineStatus.Breakage breakage = mainline.breakage();
        if (breakage != null) {
            fields.addRow(
                    "Broken",
                    shortenCommit(breakage.commit()) + " fails without any change: see 'mergeq logs --build "
                            + breakage.build() + "', then submit or push a fix");
        }
        MainlineRewrite rewrite = mainline.lastRewrite();
        if (rewrite != null) {
            fields.addRow(
                    "Last rewrite",
                    "the mainline was rewritten from " + shortenCommit(rewrite.oldCommit()) + " to "
                            + shortenCommit(rewrite.commit()) + " at "
                            + Instant.ofEpochSecond(rewrite.detectedAtMs() / 1000));
        }
        if (mainline.remoteError() != null) {
            fields.addRow("Remote error", mainline.remoteError().lines().collect(Collectors.joining(" ")));
        }
    }

    private static String shortenCommit(String commit) {
        return commit.substring(0, SHORT_COMMIT_LENGTH);
    }
}
