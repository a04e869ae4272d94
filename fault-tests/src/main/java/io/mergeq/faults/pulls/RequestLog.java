package io.mergeq.faults.pulls;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The requests that a Gitea from {@code tools/start-gitea} has answered. */
record RequestLog(List<Request> requests) {
    private static final DateTimeFormatter END_TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyy/MM/dd HH:mm:ss.SSSSSS", Locale.ROOT);

    record Request(long startedAtMs, long endedAtMs, String user, String method, String path) {
        private static Request parseLine(String line) {
            List<String> fields = Splitter.on(' ').limit(6).splitToList(line);
            return new Request(
                    Long.parseLong(fields.get(2)),
                    LocalDateTime.parse(fields.get(0) + " " + fields.get(1), END_TIME_FORMAT)
                            .toInstant(ZoneOffset.UTC)
                            .toEpochMilli(),
                    fields.get(3),
                    fields.get(4),
                    fields.get(5));
        }

        private String formatEndpoint() {
            return method + " "
                    + path.replace("/api/v1", "")
                            .replace("/repos/" + TestHost.REPOSITORY, "REPO")
                            .replaceAll("[0-9a-f]{40}|\\d+", "N");
        }
    }

    /** The requests of one phase of a benchmark. {@code apiCount} counts those of mergeq's account, and {@code gitCount} all of git. */
    record Traffic(
            String phase,
            long durationMs,
            int landedCount,
            long apiCount,
            long gitCount,
            Map<String, String> endpoints) {}

    static RequestLog readFile(Path file) throws IOException {
        String text = Files.readString(file);
        return new RequestLog(text.substring(0, text.lastIndexOf('\n'))
                .lines()
                .map(Request::parseLine)
                .toList());
    }

    /** Maps the number of each pull request that mergeq has marked as merged to the end of that request. */
    Map<Long, Long> computeMergeTimesMs() {
        return requests.stream()
                .filter(request -> request.path().endsWith("/merge"))
                .collect(Collectors.toMap(
                        request -> Long.parseLong(request.path().replaceAll(".*/(\\d+)/merge", "$1")),
                        Request::endedAtMs,
                        Math::max));
    }

    /** Maps each commit to the start of the last request that has posted a status on it. */
    Map<String, Long> computeStatusTimesMs() {
        return requests.stream()
                .filter(request ->
                        request.method().equals("POST") && request.path().contains("/statuses/"))
                .collect(Collectors.toMap(
                        request -> request.path().replaceAll(".*/", ""), Request::startedAtMs, Math::max));
    }

    Traffic computeTraffic(String phase, long startMs, long endMs, int landedCount) {
        List<Request> selected = requests.stream()
                .filter(request -> request.startedAtMs() >= startMs && request.startedAtMs() < endMs)
                .filter(request -> request.path().startsWith("/api/v1/")
                        ? request.user().equals(GiteaServer.BOT)
                        : request.path().contains(".git/"))
                .toList();
        long apiCount = selected.stream()
                .filter(request -> request.path().startsWith("/api/v1/"))
                .count();
        Map<String, String> endpoints = selected.stream()
                .collect(Collectors.groupingBy(
                        Request::formatEndpoint,
                        TreeMap::new,
                        Collectors.collectingAndThen(
                                Collectors.summarizingLong(request -> request.endedAtMs() - request.startedAtMs()),
                                times -> times.getCount() + " requests, mean " + Math.round(times.getAverage())
                                        + " ms")));
        return new Traffic(phase, endMs - startMs, landedCount, apiCount, selected.size() - apiCount, endpoints);
    }
}
