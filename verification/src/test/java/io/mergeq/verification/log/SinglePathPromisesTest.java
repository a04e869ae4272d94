package io.mergeq.verification.log;

import io.mergeq.planner.Policy;

class SinglePathPromisesTest extends AbstractPolicyPromisesTest {
    SinglePathPromisesTest() {
        super(Policy.SINGLE_PATH);
    }
}
