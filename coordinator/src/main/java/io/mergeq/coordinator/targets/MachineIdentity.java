package io.mergeq.coordinator.targets;

import io.mergeq.sandbox.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;

/** Recognizes coordinators that compete for the same cores, such as those of {@code mergeq cluster up}. */
public final class MachineIdentity {
    private static final Path STATUS_FILE = Path.of("/proc/self/status");
    private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");

    private MachineIdentity() {}

    /** Joins the kernel's boot id, the host name, which differs between containers, and the cores that this process may use. */
    public static String readIdentity() throws IOException {
        if (Files.notExists(STATUS_FILE) || Files.notExists(HOST_NAME_FILE)) {
            return "";
        }
        return FileTrees.readBootId()
                + Files.readString(HOST_NAME_FILE)
                + Files.readAllLines(STATUS_FILE).stream()
                        .filter(line -> line.startsWith("Cpus_allowed_list:"))
                        .collect(Collectors.joining());
    }
}
