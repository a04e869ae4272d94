package io.mergeq.faults.git;

import io.mergeq.api.ChangeState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A generated branch and the outcome that it must have.
 *
 * @param name both the branch name and the change id
 * @param parent the branch that this one is stacked on; without one, it starts at the initial commit
 * @param files maps a path to its new content, which is empty for a deletion
 */
public record PlantedBranch(
        String name, @Nullable String parent, Map<String, String> files, ChangeState expectedState) {
    public PlantedBranch {
        files = Map.copyOf(files);
    }

    boolean hasEndlessBuild() {
        return files.keySet().stream().anyMatch(path -> path.endsWith(".endless"));
    }
}
