package io.mergeq.codehost.ci;

import io.mergeq.codehost.CodeHostException;
import java.util.Map;

/** The requests for some runs have failed, and the others were sent. The message is that of the first failure. */
public final class PartialCancellationException extends CodeHostException {
    private static final long serialVersionUID = 1;

    private final transient Map<CiRun, CiCanceller.Progress> progress;

    PartialCancellationException(CodeHostException firstError, Map<CiRun, CiCanceller.Progress> progress) {
        super(String.valueOf(firstError.getMessage()), firstError.getHttpStatus());
        this.progress = progress;
    }

    /** Returns the progress of the runs whose requests have not failed. */
    public Map<CiRun, CiCanceller.Progress> getProgress() {
        return progress;
    }
}
