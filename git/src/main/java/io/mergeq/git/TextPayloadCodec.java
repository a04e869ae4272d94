package io.mergeq.git;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.base.Strings;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the payload that rules version 1 stored for a git change. Its lines hold the commit with the landed commits, the bases, the
 * branch, and optionally the analysis as JSON. It has none of the other fields.
 */
final class TextPayloadCodec {
    static final String PAYLOAD_TYPE = "git/1";

    private static final Pattern CHANGE_LINES = Pattern.compile("(.*)\n(.*)\n(.*)", Pattern.UNIX_LINES);
    private static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private record JsonAnalysis(
            List<String> ownCommits,
            @Nullable String pin,
            @Nullable String allTargetsReason,
            JsonGraphEdit graphEdit) {}

    private record JsonGraphEdit(List<String> editedTargets, List<JsonTarget> newInputs, boolean unknown) {}

    private record JsonTarget(String name, List<String> paths, List<String> dependencies) {}

    private TextPayloadCodec() {}

    static GitChangeProto.GitChange decodeChange(String text) throws IOException {
        Matcher lines = CHANGE_LINES.matcher(text);
        if (!lines.lookingAt()) {
            throw new IOException("the payload has fewer than 3 lines");
        }
        List<String> commits = List.of(lines.group(1).split(" ", -1));
        GitChangeProto.GitChange.Builder change = GitChangeProto.GitChange.newBuilder()
                .setCommit(commits.get(0))
                .addAllLandedCommits(commits.subList(1, commits.size()))
                .addAllBaseCommits(List.of(lines.group(2).split(" ", -1)))
                .setBranch(lines.group(3));
        if (lines.end() < text.length()) {
            change.setAnalysis(convertAnalysis(MAPPER.readValue(text.substring(lines.end()), JsonAnalysis.class)));
        }
        return change.build();
    }

    private static GitChangeProto.Analysis convertAnalysis(JsonAnalysis json) {
        GitChangeProto.Analysis.Builder analysis = GitChangeProto.Analysis.newBuilder()
                .addAllOwnCommits(json.ownCommits())
                .setPin(Strings.nullToEmpty(json.pin()))
                .setAllTargetsReason(Strings.nullToEmpty(json.allTargetsReason()))
                .addAllEditedTargets(json.graphEdit().editedTargets())
                .setGraphUnknown(json.graphEdit().unknown());
        for (JsonTarget target : json.graphEdit().newInputs()) {
            analysis.addNewInputsBuilder()
                    .setName(target.name())
                    .addAllPaths(target.paths())
                    .addAllDependencies(target.dependencies());
        }
        return analysis.build();
    }
}
