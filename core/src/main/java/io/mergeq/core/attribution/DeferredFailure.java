package io.mergeq.core.attribution;

import io.mergeq.core.queue.ChangeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A failure verdict that waits until the worker, the farm and the mainline are ruled out as its cause. */
public record DeferredFailure(@Nullable ChangeId conflictsWith, List<ChangeId> conflictCandidates) {}
