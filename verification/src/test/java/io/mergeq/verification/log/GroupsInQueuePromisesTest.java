package io.mergeq.verification.log;

import io.mergeq.planner.Policy;

class GroupsInQueuePromisesTest extends AbstractPolicyPromisesTest {
    GroupsInQueuePromisesTest() {
        super(Policy.GROUPS_IN_QUEUE);
    }
}
