package io.mergeq.cli.client;

import io.mergeq.api.ApiJson;
import io.mergeq.api.MainlineStatus;
import io.mergeq.cli.Table;
import io.mergeq.core.HoldReason;
import io.mergeq.core.MainlineRewrite;
import java.time.Instant;
import java.util.stream.Collectors;

/** Describes the git remote, and why changes are held. */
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

    static String describeHold(HoldReason reason) {
        return switch (reason) {
            case MAINLINE_BROKEN -> "the mainline is broken";
            case MAINLINE_UNVERIFIED -> "a direct push may have broken the mainline";
            case MAINLINE_REWRITTEN -> "the mainline was rewritten";
            case REWRITE_CONFLICT -> "it conflicts with the rewritten mainline";
            case PARENT_HELD -> "its parent is held";
            case GRAPH_EXTENDED -> "a direct push extended the build graph";
        };
    }

    private static String shortenCommit(String commit) {
        return commit.substring(0, SHORT_COMMIT_LENGTH);
    }
}
