package io.mergeq.git;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A question to a remote that needs none of its objects. */
public interface RemoteQuery<T> {
    T runQuery(Mirror mirror) throws GitException;

    /** Runs {@code query} on an empty, temporary mirror of {@code url}. */
    static <T> T queryRemote(String url, RemoteQuery<T> query) throws IOException {
        Path directory = Files.createTempDirectory("mergeq-remote-query");
        try {
            return query.runQuery(Mirror.open(directory, url));
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
