package io.mergeq.cli.cluster;

import java.nio.file.Path;
import java.util.Locale;

/** The kind of a node. Its lower-case name is also the command that runs it. */
public enum NodeRole {
    COORDINATOR,
    WORKER;

    public Path getConfigFile(Path nodeDirectory) {
        return nodeDirectory.resolve(this + ".yaml");
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
