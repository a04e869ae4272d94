package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that changes should still land after a restore or a recovery. It has exactly one of its two fields.
 *
 * @param all whether it covers every unconfirmed change that the user has submitted, or as an administrator every one
 */
public record ConfirmationRequest(
        @Nullable List<String> changes, @Nullable Boolean all) {
    public ConfirmationRequest {
        if ((changes == null) != Boolean.TRUE.equals(all)) {
            throw ApiException.forField("changes", "is required unless all is true, and must then be absent");
        }
        if (changes != null) {
            changes = TextChecks.checkIds("changes", changes);
        }
    }

    /**
     * The result of a request.
     *
     * @param confirmed omits the changes that needed no confirmation
     * @param skipped the changes that {@code all} does not cover, because their branch has moved, is deleted or cannot be read; absent if there are none
     */
    public record Response(List<String> confirmed, @Nullable List<String> skipped) {}
}
