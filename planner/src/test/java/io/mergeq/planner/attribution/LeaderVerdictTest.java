package io.mergeq.planner.attribution;

import io.mergeq.core.FailureTest;
import io.mergeq.core.LostBuildTest;
import io.mergeq.core.PrerequisiteTest;
import io.mergeq.core.RequiredJobsTest;
import io.mergeq.core.TestLeader;
import io.mergeq.core.TestQueue;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.QueueView;
import java.util.List;
import org.junit.jupiter.api.Nested;

/** Repeats the tests of the failure rules of rules version 4 under the latest rules, where the leader applies them. */
class LeaderVerdictTest {
    @Nested
    class FailedBuilds extends FailureTest {
        @Override
        protected TestQueue createQueue() {
            return createLeaderQueue();
        }
    }

    @Nested
    class Losses extends LostBuildTest {
        @Override
        protected TestQueue createQueue() {
            return createLeaderQueue();
        }
    }

    @Nested
    class Prerequisites extends PrerequisiteTest {
        @Override
        protected TestQueue createQueue() {
            return createLeaderQueue();
        }
    }

    @Nested
    class RequiredJobs extends RequiredJobsTest {
        @Override
        protected TestQueue createQueue(int budget) {
            return new TestQueue(budget, RulesVersion.LATEST, VerdictLeader::new);
        }
    }

    private static TestQueue createLeaderQueue() {
        return TestQueue.createWithLeader(RulesVersion.LATEST, VerdictLeader::new);
    }

    /** Proposes only the commands about verdicts, because the tests fund the builds themselves. */
    private static final class VerdictLeader implements TestLeader {
        private final QueueView queue;
        private final FailureAttribution attribution;

        VerdictLeader(QueueView queue) {
            this.queue = queue;
            this.attribution = new FailureAttribution(queue);
        }

        @Override
        public void observeTransition(Transition transition) {
            attribution.observeTransition(transition);
        }

        @Override
        public List<Command> planRound() {
            return attribution.planRound(queue.getTimeMs(), /* includesAllMonitors= */ true).stream()
                    .filter(command -> command instanceof Command.FailChange
                            || command instanceof AttributionCommand.DecideFailure
                            || command instanceof AttributionCommand.RetainChecks)
                    .toList();
        }
    }
}
