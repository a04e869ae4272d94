package io.mergeq.cli.cluster;

import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import java.util.List;

/** The state of every node of a local cluster. */
public record ClusterReport(List<NodeReport> nodes) {
    List<NodeReport> listUnreadyNodes() {
        return nodes.stream()
                .filter(node -> !node.state().equals(NodeReport.READY))
                .toList();
    }

    void printReport(OutputOptions output) {
        Table table = new Table("NAME", "STATE", "PID", "URL");
        for (NodeReport node : nodes) {
            table.addRow(node.name(), node.state() + (node.leader() ? ", leader" : ""), node.pid(), node.url());
        }
        output.printResult(this, table::printRows);
    }
}
