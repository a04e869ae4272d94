package io.mergeq.config;

import java.io.Reader;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.events.Event;
import org.yaml.snakeyaml.events.ScalarEvent;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.ParserException;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;

/** Refuses a value whose leading {@code !} YAML would remove as a tag, which inverts the result of a shell command. Also refuses
 * {@code !!binary}, whose Base64 text would run as the command. */
final class UntaggedParser extends ParserImpl {
    UntaggedParser(Reader input, LoaderOptions options) {
        super(new StreamReader(input), options);
    }

    @Override
    public Event getEvent() {
        Event event = super.getEvent();
        if (event instanceof ScalarEvent scalar
                && scalar.getTag() != null
                && (!scalar.getTag().startsWith(Tag.PREFIX) || scalar.getTag().equals(Tag.BINARY.getValue()))) {
            throw new ParserException(
                    null,
                    null,
                    "'" + scalar.getTag() + "' is a tag, not part of the value; put the whole value in quotes",
                    event.getStartMark());
        }
        return event;
    }
}
