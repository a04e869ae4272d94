package io.mergeq.coordinator.http;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.BatchSubmitRequest;
import io.mergeq.api.BatchSubmitResponse;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.SubmitResponse;
import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.submission.PendingChangeLimit;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.Submission;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** Accepts changes. A repeated submission confirms its change. */
record SubmissionRoutes(QueueAccess access, QueueCache<PendingChangeLimit> pendingLimits, boolean hasRepository) {

    /** Above the default size of a request. */
    private static final int MAX_PART_CHARS = 5 << 20;

    void registerRoutes(ApiRouter router) {
        router.addPost("/v1/changes", this::submitChange, "queue");
        router.addPost("/v1/change-batches", this::submitBatch, "queue");
    }

    private SubmitResponse submitChange(ApiCall call) {
        requireSimulatedCluster();
        QueueAccess.Grant queue = access.openBranchQueue(call, Level.SUBMIT);
        SubmitRequest request = call.readBody(SubmitRequest.class);
        checkTargets(request);
        Submission submission = createSubmission(request, call.getUserName());
        pendingLimits.getValue(queue).admitSubmissions(List.of(submission));
        Commands.commitCommand(queue.service(), new Command.SubmitChange(submission));
        ConfirmationRoutes.createConfirmer(queue, call)
                .confirmChanges(List.of(submission.spec().id()));
        return new SubmitResponse(request.id());
    }

    private BatchSubmitResponse submitBatch(ApiCall call) {
        requireSimulatedCluster();
        QueueAccess.Grant queue = access.openBranchQueue(call, Level.SUBMIT);
        List<Submission> submissions = new ArrayList<>();
        for (SubmitRequest request : call.readBody(BatchSubmitRequest.class).changes()) {
            try {
                checkTargets(request);
                submissions.add(createSubmission(request, call.getUserName()));
            } catch (ApiException e) {
                throw e.withFieldPrefix("changes[" + submissions.size() + "].");
            }
        }
        pendingLimits.getValue(queue).admitSubmissions(submissions);
        List<Optional<Rejection>> rejections = commitBatch(queue.service(), submissions);
        ConfirmationRoutes.createConfirmer(queue, call)
                .confirmChanges(IntStream.range(0, submissions.size())
                        .filter(index -> rejections.get(index).isEmpty())
                        .mapToObj(index -> submissions.get(index).spec().id())
                        .toList());
        return new BatchSubmitResponse(Streams.zip(
                        submissions.stream().map(submission -> submission.spec().id()),
                        rejections.stream(),
                        (id, rejection) -> new BatchSubmitResponse.SubmitResult(
                                id.value(),
                                rejection
                                        .map(Commands::convertRejection)
                                        .map(ApiException::getError)
                                        .orElse(null)))
                .toList());
    }

    /** The leader refuses the new changes of a part together. Later parts may need them as parents, so they share that refusal. */
    private static List<Optional<Rejection>> commitBatch(QueueService service, List<Submission> submissions) {
        List<Optional<Rejection>> rejections = new ArrayList<>();
        for (List<Command> part : splitBatch(submissions)) {
            List<Optional<Rejection>> results = service.executeCommands(part).join();
            Optional<Rejection> refusal = results.stream()
                    .flatMap(Optional::stream)
                    .filter(rejection -> rejection.reason() == Rejection.Reason.QUEUE_FULL)
                    .findFirst();
            if (refusal.isPresent() && rejections.isEmpty()) {
                throw Commands.convertRejection(refusal.get());
            }
            rejections.addAll(results);
            if (refusal.isPresent()) {
                rejections.addAll(Collections.nCopies(submissions.size() - rejections.size(), refusal));
                break;
            }
        }
        return rejections;
    }

    /** Raft checksums and copies an entry under its locks, so a large one delays the heartbeats. */
    static List<List<Command>> splitBatch(List<Submission> submissions) {
        List<List<Command>> parts = new ArrayList<>();
        long charCount = MAX_PART_CHARS;
        for (Submission submission : submissions) {
            if (charCount >= MAX_PART_CHARS) {
                parts.add(new ArrayList<>());
                charCount = 0;
            }
            parts.get(parts.size() - 1).add(new Command.SubmitChange(submission));
            charCount += submission.payload().data().length()
                    + submission.spec().targets().stream()
                            .mapToLong(String::length)
                            .sum();
        }
        return parts;
    }

    private void requireSimulatedCluster() {
        if (hasRepository) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "this cluster lands on a git repository and computes targets itself; submit a branch with --ref, or POST /v1/branch-submissions");
        }
    }

    private static void checkTargets(SubmitRequest request) {
        try {
            request.simulation().checkTargets(new HashSet<>(request.targets()));
        } catch (IllegalArgumentException e) {
            throw RequestBodyReader.convertFieldError("", e);
        }
    }

    private static Submission createSubmission(SubmitRequest request, String submitter) {
        String parent = request.parent();
        ChangeSpec spec = new ChangeSpec(
                new ChangeId(request.id()),
                Objects.requireNonNullElse(request.author(), submitter),
                Objects.requireNonNullElse(request.title(), ""),
                request.targets(),
                request.linesChanged(),
                parent == null ? null : new ChangeId(parent),
                StatusMapper.toPriority(request.priority()));
        Payload payload = SimulationPayloads.toPayload(request.simulation());
        return new Submission(spec, payload, submitter, computeDigest(spec, payload));
    }

    /** Hashes the content with defaults applied and targets sorted. Digests are stored, so the form must not change. A repetition keeps the first priority. */
    private static String computeDigest(ChangeSpec spec, Payload payload) {
        List<Object> content = List.of(
                spec.author(),
                spec.title(),
                spec.targets(),
                spec.linesChanged(),
                Objects.toString(spec.parent(), ""),
                payload.type(),
                payload.data());
        return Hashing.sha256()
                .hashString(ApiJson.formatJson(content), StandardCharsets.UTF_8)
                .toString();
    }
}
