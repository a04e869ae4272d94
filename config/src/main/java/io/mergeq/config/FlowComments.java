package io.mergeq.config;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.comments.CommentType;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.scanner.ScannerImpl;
import org.yaml.snakeyaml.tokens.CommentToken;
import org.yaml.snakeyaml.tokens.Token.ID;

/** Handles the comments inside {@code []} and <code>{}</code>, on which SnakeYAML's comment mode fails. */
final class FlowComments {
    private FlowComments() {}

    /** Returns {@code text} with each such comment above the line on which its outermost collection starts. */
    static String moveOutside(String text) {
        List<String> lines = new ArrayList<>(text.lines().toList());
        Map<Integer, String> commentsByLine = new HashMap<>();
        ScannerImpl scanner = new ScannerImpl(new StreamReader(text), new LoaderOptions().setProcessComments(true));
        int depth = 0;
        int startLine = 0;
        while (!scanner.checkToken(ID.StreamEnd)) {
            var token = scanner.getToken();
            int lineIndex = token.getStartMark().getLine();
            switch (token.getTokenId()) {
                case FlowSequenceStart, FlowMappingStart -> startLine = depth++ == 0 ? lineIndex : startLine;
                case FlowSequenceEnd, FlowMappingEnd -> depth--;
                case Comment -> {
                    if (depth > 0 && ((CommentToken) token).getCommentType() != CommentType.BLANK_LINE) {
                        String line = lines.get(lineIndex);
                        int offset =
                                line.offsetByCodePoints(0, token.getStartMark().getColumn());
                        commentsByLine.merge(startLine, line.substring(offset) + "\n", String::concat);
                        lines.set(lineIndex, line.substring(0, offset));
                    }
                }
                default -> {}
            }
        }
        commentsByLine.forEach((lineIndex, comments) -> lines.set(lineIndex, comments + lines.get(lineIndex)));
        return commentsByLine.isEmpty() ? text : String.join("\n", lines) + "\n";
    }
}
