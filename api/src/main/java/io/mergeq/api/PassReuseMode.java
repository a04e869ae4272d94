package io.mergeq.api;

/** Which earlier passes let a build skip targets. Only {@link #TRUSTED} accepts those of a tree with a change that the new tree lacks. */
public enum PassReuseMode {
    OFF,
    STRICT,
    TRUSTED
}
