package io.mergeq.api.mapping;

import io.mergeq.api.PassReuseMode;
import io.mergeq.api.ReusedPass;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.PassReuse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the reuse of passes to and from its forms in the API. */
public final class PassMapper {
    private PassMapper() {}

    /** Returns null if {@code build} skips no target. */
    public static @Nullable List<ReusedPass> toReusedPasses(BuildSpec build) {
        return build.skipsTargets()
                ? build.reusedPasses().stream()
                        .map(pass -> new ReusedPass(pass.build().toString(), pass.job(), pass.targets()))
                        .toList()
                : null;
    }

    static @Nullable PassReuseMode toMode(@Nullable PassReuse setting) {
        return setting == null ? null : PassReuseMode.valueOf(setting.name());
    }

    static @Nullable PassReuse fromMode(@Nullable PassReuseMode mode) {
        return mode == null ? null : PassReuse.valueOf(mode.name());
    }
}
