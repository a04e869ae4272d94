package io.mergeq.verification.log;

import io.mergeq.planner.Policy;

class NoSpeculationPromisesTest extends AbstractPolicyPromisesTest {
    NoSpeculationPromisesTest() {
        super(Policy.NO_SPECULATION);
    }
}
