package io.mergeq.coordinator.landing;

import com.google.common.reflect.Reflection;
import io.mergeq.core.model.ChangeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LandingCheckTest {
    @Test
    void changeThatIsBlockedDuringASlowPreparationDoesNotLand(@TempDir Path directory) throws IOException {
        LandingFixture queue = new LandingFixture(directory);
        Set<ChangeId> blockedIds = new HashSet<>();
        AtomicBoolean isSlow = new AtomicBoolean(true);
        queue.check = changes -> Set.copyOf(blockedIds);
        queue.repositoryDecorator =
                repository -> Reflection.newProxy(LandingRepository.class, (proxy, method, arguments) -> {
                    if (method.getName().equals("createCommits") && isSlow.getAndSet(false)) {
                        blockedIds.add(new ChangeId("a"));
                        queue.advanceLanderClock(Duration.ofSeconds(15));
                    }
                    return method.invoke(repository, arguments);
                });
        queue.replaceLeader();
        queue.submitChange("a", "x/a", "1");
        queue.runBuilds("a");

        queue.runLander();
        queue.assertLanded();

        blockedIds.clear();
        queue.runLander();
        queue.assertLanded("a");
    }
}
