package io.mergeq.api;

import io.mergeq.core.mainline.HoldReason;

/** Describes why a change is held. */
public final class HoldText {
    private HoldText() {}

    /** Returns a clause that can follow "held because". */
    public static String describeHold(HoldReason reason) {
        return switch (reason) {
            case MAINLINE_BROKEN -> "the mainline is broken";
            case MAINLINE_UNVERIFIED -> "a direct push may have broken the mainline";
            case MAINLINE_REWRITTEN -> "the mainline was rewritten";
            case REWRITE_CONFLICT -> "it conflicts with the rewritten mainline";
            case PARENT_HELD -> "its parent is held";
            case GRAPH_EXTENDED -> "a direct push extended the build graph";
        };
    }
}
