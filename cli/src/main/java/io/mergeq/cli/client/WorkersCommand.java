package io.mergeq.cli.client;

import io.mergeq.api.ClusterStatus;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import io.mergeq.cli.TerminalText;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq workers}. */
@Command(name = "workers", description = "List the workers with their states, builds and slots.")
public final class WorkersCommand implements Callable<Integer> {
    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        ClusterStatus cluster = clientOptions.createClient().getClusterStatus();
        output.printResponse(cluster, createTable(cluster)::printRows);
        warnOfDuplicateNames(cluster);
        return ExitStatus.SUCCESS;
    }

    private void warnOfDuplicateNames(ClusterStatus cluster) {
        Set<String> names = new HashSet<>();
        for (ClusterStatus.WorkerStatus worker : cluster.workers()) {
            if (!worker.suspected() && !names.add(worker.name())) {
                output.getErrorWriter()
                        .println("mergeq: several sessions have the name " + TerminalText.sanitizeText(worker.name())
                                + "; unless that worker has just restarted, give each worker its own with --name");
            }
        }
    }

    private static Table createTable(ClusterStatus cluster) {
        Table table = new Table("WORKER", "STATE", "BUILDS", "SLOTS");
        Set<String> disconnectedNames = new TreeSet<>(cluster.drainedWorkers());
        cluster.workers().stream()
                .sorted(Comparator.comparing(ClusterStatus.WorkerStatus::name))
                .forEachOrdered(worker -> {
                    table.addRow(
                            worker.name() + (worker.labels() == null ? "" : " " + worker.labels()),
                            formatState(worker),
                            worker.buildCount(),
                            worker.slotCount());
                    disconnectedNames.remove(worker.name());
                });
        cluster.lostWorkers()
                .forEach(worker -> table.addRow(
                        worker.name(),
                        disconnectedNames.remove(worker.name()) ? "lost, drained" : "lost",
                        null,
                        worker.slotCount()));
        disconnectedNames.forEach(name -> table.addRow(name, "drained, disconnected", null, null));
        return table;
    }

    private static String formatState(ClusterStatus.WorkerStatus worker) {
        if (worker.quarantine() != null && !worker.drained() && !worker.suspected()) {
            String job = worker.quarantine().job();
            return "quarantined" + (job == null ? "" : " for job " + job) + " (build "
                    + worker.quarantine().build() + ")";
        }
        if (!worker.drained()) {
            return worker.suspected() ? "suspected" : "active";
        }
        return (worker.buildCount() > 0 ? "draining" : "drained") + (worker.suspected() ? ", suspected" : "");
    }
}
