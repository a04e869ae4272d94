package io.mergeq.git;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.mergeq.core.queue.Payload;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a git change under rules version 1. Its lines hold the commit with the landed commits, the bases, the
 * branch, and optionally the analysis as JSON. It has none of the other fields.
 */
public final class TextPayloadCodec {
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

    public static Payload encodeChange(GitChangeProto.GitChange change) {
        GitChangeProto.Analysis analysis = change.getAnalysis();
        List<JsonTarget> newInputs = Lists.transform(
                analysis.getNewInputsList(),
                target -> new JsonTarget(target.getName(), target.getPathsList(), target.getDependenciesList()));
        JsonAnalysis json = new JsonAnalysis(
                analysis.getOwnCommitsList(),
                Strings.emptyToNull(analysis.getPin()),
                Strings.emptyToNull(analysis.getAllTargetsReason()),
                new JsonGraphEdit(analysis.getEditedTargetsList(), newInputs, analysis.getGraphUnknown()));
        return new Payload(PAYLOAD_TYPE, formatLines(change) + "\n" + MAPPER.valueToTree(json), List.of());
    }

    /** Holds {@code change} both as a message and as the lines that a worker of release 0.2 reads. */
    static Payload encodeForWorker(GitChangeProto.GitChange change) {
        return new Payload(PAYLOAD_TYPE, formatLines(change), change.toByteArray(), List.of());
    }

    private static String formatLines(GitChangeProto.GitChange change) {
        String commits = change.getCommit() + " " + String.join(" ", change.getLandedCommitsList());
        return commits.strip() + "\n" + String.join(" ", change.getBaseCommitsList()) + "\n" + change.getBranch();
    }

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

    static Payload removeAnalysis(Payload payload) {
        Matcher lines = CHANGE_LINES.matcher(payload.data());
        return lines.lookingAt() ? new Payload(PAYLOAD_TYPE, lines.group(), List.of()) : payload;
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
