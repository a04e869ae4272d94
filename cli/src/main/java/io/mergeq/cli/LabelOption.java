package io.mergeq.cli;

import io.mergeq.config.WorkerConfig;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that overrides a worker's labels. */
public final class LabelOption {
    @Option(
            names = "--label",
            paramLabel = "LABEL",
            split = ",",
            converter = Converters.Name.class,
            description = "Overrides labels, by which required jobs select workers.")
    private List<String> labels = new ArrayList<>();

    public WorkerConfig applyLabels(WorkerConfig config) {
        return config.withLabels(labels);
    }
}
