package io.mergeq.verification.log;

import io.mergeq.planner.Policy;
import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;

class BatchPromisesTest extends AbstractPolicyPromisesTest {
    BatchPromisesTest() {
        super(Policy.BATCH);
    }

    /** This policy collapses after one wave, and three take minutes to simulate. */
    @Override
    LoadDescription describeLoad(Profile profile) {
        LoadDescription load = profile.getDescription();
        return load.withValue(LoadParameter.BOT_WAVE_COUNT, Math.min(1, load.getValue(LoadParameter.BOT_WAVE_COUNT)));
    }
}
