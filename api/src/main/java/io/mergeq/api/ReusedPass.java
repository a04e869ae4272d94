package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Targets that a build skips, because they have passed in the earlier {@code build} with the same changes.
 *
 * @param job the required job that skips them; absent for a build without jobs
 */
public record ReusedPass(String build, @Nullable String job, List<String> targets) {}
