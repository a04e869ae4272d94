package io.mergeq.testreports;

import java.io.IOException;

/** A report is unreadable, malformed or above a limit. The message names the file and the cause. */
public final class InvalidReportException extends IOException {
    private static final long serialVersionUID = 1;

    InvalidReportException(String path, String cause) {
        super("test report " + ReportText.toName(path) + ": " + ReportText.toMessage(cause));
    }
}
