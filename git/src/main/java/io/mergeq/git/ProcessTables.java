package io.mergeq.git;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.graph.Traverser;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Recent copies of the system's tables of processes and sockets. Reading one takes tens of milliseconds on a busy machine, so the monitors of
 * all git commands share them. Otherwise the commands of one remote that hangs would take whole cores. Thread-safe.
 */
final class ProcessTables {
    /** Shorter than {@link GitProcess#MONITOR_INTERVAL}, so that each sample of a command sees a new copy. */
    private static final Duration MAX_AGE = Duration.ofMillis(450);

    /** A line of /proc/net/tcp. The groups are tx_queue and the inode. */
    private static final Pattern TCP_SOCKET =
            Pattern.compile("(?m)^ *\\d+:(?: +\\S+){3} (\\w+):\\w+(?: +\\S+){4} +(\\d+)");

    private static final Supplier<ListMultimap<Long, ProcessHandle>> CHILDREN_BY_PID =
            Suppliers.memoizeWithExpiration(ProcessTables::readChildren, MAX_AGE);
    private static final Cache<Path, Map<String, String>> SEND_QUEUES_BY_NAMESPACE =
            CacheBuilder.newBuilder().expireAfterWrite(MAX_AGE).build();

    private ProcessTables() {}

    /** Returns {@code root} and its descendants. */
    static List<ProcessHandle> listProcessTree(ProcessHandle root) {
        return ImmutableList.copyOf(Traverser.<ProcessHandle>forGraph(
                        process -> CHILDREN_BY_PID.get().get(process.pid()))
                .breadthFirst(root));
    }

    /** Returns the length of the send queue of each TCP socket that the process of {@code directory} can see, by the socket's file name. */
    static Map<String, String> getSendQueues(Path directory) throws IOException {
        try {
            return SEND_QUEUES_BY_NAMESPACE.get(
                    Files.readSymbolicLink(directory.resolve("ns/net")), () -> readSendQueues(directory));
        } catch (ExecutionException | UncheckedExecutionException e) {
            throw new IOException(e.getCause());
        }
    }

    private static ListMultimap<Long, ProcessHandle> readChildren() {
        ImmutableListMultimap.Builder<Long, ProcessHandle> children = ImmutableListMultimap.builder();
        ProcessHandle.current()
                .descendants()
                .forEach(process -> process.parent().ifPresent(parent -> children.put(parent.pid(), process)));
        return children.build();
    }

    private static Map<String, String> readSendQueues(Path directory) throws IOException {
        Map<String, String> queuesByFile = new HashMap<>();
        try (DirectoryStream<Path> tables = Files.newDirectoryStream(directory.resolve("net"), "{tcp,tcp6}")) {
            for (Path table : tables) {
                TCP_SOCKET
                        .matcher(Files.readString(table))
                        .results()
                        .forEach(socket -> queuesByFile.put("socket:[" + socket.group(2) + "]", socket.group(1)));
            }
        }
        return queuesByFile;
    }
}
