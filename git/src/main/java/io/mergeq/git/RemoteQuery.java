package io.mergeq.git;

import java.io.IOException;

/** A question to a remote that needs none of its objects. */
public interface RemoteQuery<T> {
    T runQuery(Mirror mirror) throws GitException;

    /** Runs {@code query} on an empty, temporary mirror of {@code url}. */
    static <T> T queryRemote(String url, RemoteQuery<T> query) throws IOException {
        try (TemporaryDirectory directory = TemporaryDirectory.create("mergeq-remote-query")) {
            return query.runQuery(Mirror.open(directory.path(), url));
        }
    }
}
