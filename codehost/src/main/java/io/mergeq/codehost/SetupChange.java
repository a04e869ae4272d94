package io.mergeq.codehost;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One modification that {@code mergeq connect} made, and the request that undoes it. It is stored as JSON.
 *
 * @param description the state after the undo, worded so that an administrator can establish it
 * @param method that of the request; null if only a person can undo the modification
 * @param path the modified resource, relative to the repository
 * @param expectedFields the fields that the resource had afterwards. If one differs, the undo would discard somebody's edit
 */
public record SetupChange(
        String description, @Nullable String method, String path, ObjectNode body, ObjectNode expectedFields) {
    /** Describes the resource at {@code path}, which did not exist. */
    public static SetupChange forCreation(String resourceName, String path) {
        return forRequest(resourceName + " is deleted", "DELETE", path, Map.of());
    }

    public static SetupChange forRequest(String description, @Nullable String method, String path, Object body) {
        return new SetupChange(
                description, method, path, Json.MAPPER.valueToTree(body), Json.MAPPER.createObjectNode());
    }

    public SetupChange withExpectedFields(ObjectNode fields) {
        return new SetupChange(description, method, path, body, fields);
    }

    /** Sends the request, which may be repeated. {@code repository} has an administrator's token. */
    public SetupRequirement.Result undoChange(JsonClient repository) {
        try {
            if (method == null) {
                return createResult(SetupRequirement.State.MISSING, "mergeq cannot do this");
            }
            List<String> editedFields = listEditedFields(repository);
            if (!editedFields.isEmpty()) {
                return createResult(
                        SetupRequirement.State.MISSING, "somebody has since edited " + String.join(", ", editedFields));
            }
            repository.sendJson(method, path, body.isEmpty() ? null : body);
            return createResult(SetupRequirement.State.CONFIGURED, null);
        } catch (CodeHostException e) {
            // GitHub answers 422 for a ref that does not exist, but also for one that a rule protects.
            return e.getHttpStatus() == 404
                            || (e.getHttpStatus() == 422
                                    && String.valueOf(e.getMessage()).contains("Reference does not exist"))
                    ? createResult(SetupRequirement.State.OK, null)
                    : createResult(SetupRequirement.State.UNKNOWN, e.getMessage());
        }
    }

    private List<String> listEditedFields(JsonClient repository) {
        if (expectedFields.isEmpty()) {
            return List.of();
        }
        // A collaborator's permission is written and read at different paths.
        JsonNode resource = repository.getJson(path.startsWith("/collaborators/") ? path + "/permission" : path);
        return expectedFields
                .propertyStream()
                .filter(field -> !Stream.of(field.getValue(), body.path(field.getKey()))
                        .anyMatch(resource.path(field.getKey())::equals))
                .map(Map.Entry::getKey)
                .toList();
    }

    private SetupRequirement.Result createResult(SetupRequirement.State state, @Nullable String error) {
        return new SetupRequirement.Result(description, state, error);
    }
}
