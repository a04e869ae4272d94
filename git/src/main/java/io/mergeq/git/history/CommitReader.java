package io.mergeq.git.history;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.OutputLimitException;
import java.util.List;

/** Reads fields of any number of commits, such as their messages, and holds only one page of them in memory. */
public record CommitReader(Git git, int pageSize) {
    public static final int DEFAULT_PAGE_SIZE = 5_000;

    /** A page that prints more is split. */
    private static final int MAX_PAGE_BYTES = 8 << 20;

    /** Receives the fields of one commit. */
    public interface RowConsumer {
        void acceptRow(List<String> row) throws GitException;
    }

    public CommitReader(Git git) {
        this(git, DEFAULT_PAGE_SIZE);
    }

    /** Returns the lines of {@code output} of {@code git rev-list}, without a copy of all of them. */
    public static Iterable<String> splitIds(String output) {
        return Splitter.on('\n').omitEmptyStrings().split(output);
    }

    /** Passes {@code fields}, in the format of {@code git log}, of each of {@code ids} to {@code consumer}, in that order. */
    public void readCommits(Iterable<String> ids, List<String> fields, RowConsumer consumer) throws GitException {
        for (List<String> page : Iterables.partition(ids, pageSize)) {
            List<String> values;
            try {
                values = (page.size() > 1 ? git.withOutputLimit(MAX_PAGE_BYTES) : git)
                        .runWithInput(
                                String.join("\n", page) + "\n",
                                "log",
                                "-z",
                                "--no-walk=unsorted",
                                "--format=" + String.join("%x00", fields),
                                "--stdin")
                        .splitFields();
            } catch (OutputLimitException e) {
                new CommitReader(git, (page.size() + 1) / 2).readCommits(page, fields, consumer);
                continue;
            }
            for (List<String> row : Lists.partition(values, fields.size())) {
                consumer.acceptRow(row);
            }
        }
    }
}
