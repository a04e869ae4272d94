package io.mergeq.cli.cluster;

import io.mergeq.config.BuildConfig;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.WorkerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Divides a code host's limit on git reads among the workers of {@code directory}. */
record WorkerReadLimits(ClusterDirectory directory) {
    /** Sets {@code build.max_reads_per_second} in each file that lacks it, and returns whether a file has changed. */
    boolean writeLimits(int totalReadsPerSecond) throws IOException {
        Path templateFile = NodeRole.WORKER.getConfigFile(directory.getWorkerTemplateDirectory());
        List<Path> files = directory.listWorkerConfigFiles();
        int workerCount = files.size() - (files.contains(templateFile) ? 1 : 0);
        boolean modified = false;
        for (Path file : files) {
            WorkerConfig worker = WorkerConfig.load(file);
            Optional<BuildConfig> build = worker.build();
            if (build.isPresent() && build.get().maxReadsPerSecond().isEmpty()) {
                // Any number of machines and CI jobs may use the template, so it gets the minimum.
                int share = file.equals(templateFile) ? 1 : Math.max(1, totalReadsPerSecond / workerCount);
                new ConfigEditor(file)
                        .updateWorker(stored -> stored.withBuild(build.get().withMaxReadsPerSecond(share)));
                modified = true;
            }
        }
        return modified;
    }
}
