package io.mergeq.testreports;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.io.input.XmlStreamReader;
import org.codehaus.stax2.XMLInputFactory2;

/** Moves through the elements of untrusted XML in bounded memory. It refuses a DTD, and so every entity that XML does not define. */
final class XmlCursor {
    private static final int MAX_TOTAL_NAME_LENGTH = 65_536;

    private final XMLStreamReader reader;
    private final Quota tokenQuota;

    /** The parser retains each distinct name. */
    private final Quota nameQuota = new Quota(MAX_TOTAL_NAME_LENGTH, "characters in distinct XML names");

    private final Set<String> names = new HashSet<>();

    XmlCursor(InputStream input, ReportLimits limits) throws IOException, XMLStreamException {
        XMLInputFactory factory = new WstxInputFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
        factory.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
        factory.setProperty(XMLInputFactory2.P_INTERN_NAMES, false);
        factory.setProperty(WstxInputProperties.P_ALLOW_XML11_ESCAPED_CHARS_IN_XML10, true);
        // A CDATA section with fewer buffered characters is read in one piece, under the token limit.
        factory.setProperty(WstxInputProperties.P_MIN_TEXT_SEGMENT, 1);
        factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, limits.maxDepth());
        factory.setProperty(WstxInputProperties.P_MAX_ATTRIBUTE_SIZE, Integer.MAX_VALUE);
        tokenQuota = new Quota(limits.maxTokenLength(), "characters in one XML tag or comment");
        reader = factory.createXMLStreamReader(new XmlCharacterFilter(
                XmlStreamReader.builder().setInputStream(input).setLenient(true).get(), tokenQuota));
    }

    /** Moves to the next child of the current element or document. Returns false, and leaves that parent, if there is none. */
    boolean enterNextChild() throws IOException, XMLStreamException {
        while (true) {
            int event = readEvent();
            if (event == XMLStreamConstants.START_ELEMENT) {
                return true;
            }
            if (event == XMLStreamConstants.END_ELEMENT || event == XMLStreamConstants.END_DOCUMENT) {
                return false;
            }
        }
    }

    /** Leaves the current element, and returns up to {@code maxLength} characters of its text, without leading whitespace. */
    String readText(int maxLength) throws IOException, XMLStreamException {
        StringBuilder text = new StringBuilder();
        int depth = 1;
        while (depth > 0) {
            switch (readEvent()) {
                case XMLStreamConstants.START_ELEMENT -> depth++;
                case XMLStreamConstants.END_ELEMENT -> depth--;
                case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA -> {
                    if (text.length() < maxLength) {
                        String segment = text.isEmpty() ? reader.getText().stripLeading() : reader.getText();
                        text.append(segment, 0, Math.min(segment.length(), maxLength - text.length()));
                    }
                }
                default -> {}
            }
        }
        return text.toString();
    }

    String getElementName() {
        return reader.getLocalName();
    }

    /** Returns an empty string if the current element has no attribute {@code name}. */
    String getAttribute(String name) {
        return Objects.requireNonNullElse(reader.getAttributeValue(null, name), "");
    }

    private int readEvent() throws IOException, XMLStreamException {
        tokenQuota.resetUsage();
        int event = reader.next();
        switch (event) {
            case XMLStreamConstants.DTD -> throw new IOException("a DOCTYPE declaration is not allowed");
            case XMLStreamConstants.PROCESSING_INSTRUCTION -> countName(reader.getPITarget());
            case XMLStreamConstants.START_ELEMENT -> {
                countName(reader.getLocalName());
                for (int index = 0; index < reader.getAttributeCount(); index++) {
                    countName(reader.getAttributeLocalName(index));
                }
            }
            default -> {}
        }
        return event;
    }

    private void countName(String name) throws IOException {
        if (names.add(name)) {
            nameQuota.consumeAmount(name.length());
        }
    }
}
