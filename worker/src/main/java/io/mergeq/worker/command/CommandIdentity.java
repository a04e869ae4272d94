package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.TestResults;
import java.util.List;

/** Limits the reuse of a pass to the command and variables that produced it. A worker's configuration can change between two builds. */
final class CommandIdentity {
    private static final int DIGEST_LENGTH = 16;

    private final String digest;

    CommandIdentity(String command, List<String> variables) {
        String text =
                command + "\0" + String.join("\0", variables.stream().sorted().toList());
        digest = Hashing.sha256().hashString(text, UTF_8).toString().substring(0, DIGEST_LENGTH);
    }

    /** Returns {@code request} with its reused targets among those to build, unless this command has passed them. */
    BuildRequest restoreTargets(BuildRequest request, BoundedLog log) {
        if (request.reusedTargets().isEmpty() || request.reusedCommandDigest().equals(digest)) {
            return request;
        }
        log.writeNote(
                "no target is skipped, because the earlier passes may be those of another command or other variables");
        return request.withTargets(TargetSet.computeUnion(request.targets(), request.reusedTargets()));
    }

    BuildReport addDigest(BuildReport report) {
        TestResults results = report.testResults();
        return results.passedTargets().isEmpty() ? report : report.withTestResults(results.withCommandDigest(digest));
    }
}
