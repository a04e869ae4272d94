package io.mergeq.verification.log;

import io.mergeq.planner.Policy;

class BestFirstPromisesTest extends AbstractPolicyPromisesTest {
    BestFirstPromisesTest() {
        super(Policy.BEST_FIRST);
    }
}
