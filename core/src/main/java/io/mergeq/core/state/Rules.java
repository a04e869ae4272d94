package io.mergeq.core.state;

import io.mergeq.core.model.RulesVersion;

/**
 * The rules that differ between releases. These classes have the current ones, and {@code core.legacy} overrides them for each earlier
 * {@link RulesVersion}. No other code of the state machine compares versions.
 */
public record Rules(int version, BuildRules buildRules, OrderRules orderRules, EvidenceRules evidenceRules) {
    public static final Rules CURRENT =
            new Rules(RulesVersion.LATEST, new BuildRules(), new OrderRules(), new EvidenceRules());
}
