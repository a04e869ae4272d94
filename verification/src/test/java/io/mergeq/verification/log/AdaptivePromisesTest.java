package io.mergeq.verification.log;

import io.mergeq.planner.Policy;

class AdaptivePromisesTest extends AbstractPolicyPromisesTest {
    AdaptivePromisesTest() {
        super(Policy.ADAPTIVE);
    }
}
