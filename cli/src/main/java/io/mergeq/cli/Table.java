package io.mergeq.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A text table with left-aligned columns. */
public final class Table {
    private static final String COLUMN_SEPARATOR = "  ";
    private static final Pattern WIDE_CHARACTER =
            Pattern.compile("[\\x{2E80}-\\x{A4CF}\\x{AC00}-\\x{D7A3}\\x{FF01}-\\x{FF60}]");

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] columnWidths;
    private final BitSet hiddenColumns = new BitSet();

    public Table(String... headers) {
        columnWidths = new int[headers.length];
        addRow((Object[]) headers);
    }

    /** Adds one cell per column. Null prints as "-", and control characters as spaces, so that no cell can drive the terminal. */
    public Table addRow(@Nullable Object... cells) {
        if (cells.length != columnWidths.length) {
            throw new IllegalArgumentException("expected " + columnWidths.length + " cells, but got " + cells.length);
        }
        List<String> row = new ArrayList<>();
        for (int column = 0; column < cells.length; column++) {
            String text = TerminalText.sanitizeText(Objects.toString(cells[column], "-"));
            columnWidths[column] = Math.max(columnWidths[column], getDisplayWidth(text));
            row.add(text);
        }
        rows.add(row);
        return this;
    }

    public void hideColumn(String header) {
        hiddenColumns.set(rows.get(0).indexOf(header));
    }

    public void printRows(PrintWriter writer) {
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = hiddenColumns.nextClearBit(0);
                    column < row.size();
                    column = hiddenColumns.nextClearBit(column + 1)) {
                String text = row.get(column);
                line.append(text)
                        .append(" ".repeat(columnWidths[column] - getDisplayWidth(text)))
                        .append(COLUMN_SEPARATOR);
            }
            writer.append(line.toString().stripTrailing()).append(System.lineSeparator());
        }
        writer.flush();
    }

    /** A Chinese, Japanese or Korean character takes two terminal columns. */
    private static int getDisplayWidth(String text) {
        return text.length() + (int) WIDE_CHARACTER.matcher(text).results().count();
    }
}
