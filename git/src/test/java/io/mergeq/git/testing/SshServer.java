package io.mergeq.git.testing;

import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.config.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;

/** An OpenSSH server on loopback that admits the current user with a new key. The test is skipped if it cannot run. */
public final class SshServer implements AutoCloseable {
    private static final String PROGRAM = "/usr/sbin/sshd";

    private final int port = LoopbackPorts.findFreeRange(1);
    private final Path keyFile;
    private final Process process;

    public SshServer(Path directory) throws IOException {
        keyFile = directory.resolve("ssh-key");
        assumeTrue(Files.isExecutable(Path.of(PROGRAM)), PROGRAM + " is not installed");
        assumeTrue(runProgram("sh", "-c", "command -v ssh-keygen") == 0, "ssh-keygen is not on PATH");
        runProgram("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", keyFile.toString());
        String configFile = Files.writeString(directory.resolve("sshd_config"), """
                        ListenAddress 127.0.0.1:%1$d
                        HostKey %2$s
                        AuthorizedKeysFile %2$s.pub
                        StrictModes no
                        PasswordAuthentication no
                        PidFile none
                        """.formatted(port, keyFile))
                .toString();
        assumeTrue(runProgram(PROGRAM, "-t", "-f", configFile) == 0, PROGRAM + " -t failed");
        Path logFile = directory.resolve("sshd.log");
        process = new ProcessBuilder(PROGRAM, "-D", "-e", "-f", configFile)
                .redirectError(logFile.toFile())
                .start();
        Awaitility.await()
                .atMost(Duration.ofMinutes(1))
                .until(() -> Files.readString(logFile).contains("listening"));
        if (runProgram("sh", "-c", getClientCommand() + " -o BatchMode=yes -p " + port + " 127.0.0.1 git version")
                != 0) {
            close();
            abort("this account cannot run git over SSH");
        }
    }

    public int getPort() {
        return port;
    }

    /** Returns an SSH command that uses the key and none of the user's files. */
    public String getClientCommand() {
        return "ssh -F none -o IdentityAgent=none -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -i "
                + keyFile;
    }

    @Override
    public void close() {
        process.descendants().forEach(ProcessHandle::destroy);
        process.destroy();
    }

    private static int runProgram(String... command) throws IOException {
        return new ProcessBuilder(command).start().onExit().join().exitValue();
    }
}
