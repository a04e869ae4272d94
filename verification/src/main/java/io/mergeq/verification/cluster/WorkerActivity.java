package io.mergeq.verification.cluster;

import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the workers really ran.
 *
 * @param runs in start order
 * @param recordedWorkers the names of the workers whose records have no gaps
 */
public record WorkerActivity(List<BuildRun> runs, Set<String> recordedWorkers) {
    /** Reads one list of files, oldest first, for each worker data directory. */
    static WorkerActivity readLogs(Collection<List<Path>> logs) {
        List<ActivityReader> readers =
                logs.parallelStream().map(ActivityReader::new).toList();
        Set<String> names = new HashSet<>();
        readers.forEach(reader -> names.addAll(reader.getWorkerNames()));
        readers.stream().filter(ActivityReader::hasGaps).forEach(reader -> names.removeAll(reader.getWorkerNames()));
        return new WorkerActivity(
                readers.stream()
                        .flatMap(reader -> reader.getRuns().stream())
                        .sorted(Comparator.comparingLong(BuildRun::startMs))
                        .toList(),
                names);
    }
}
