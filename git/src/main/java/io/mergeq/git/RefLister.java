package io.mergeq.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Lists refs at a cost that does not depend on the remote's other refs. Thread-safe.
 *
 * <p>{@code git ls-remote} downloads every ref and filters afterwards. Only {@code git fetch} lets the server filter by
 * prefix, but it neither prints the refs nor names the default branch. So this runs a fetch that matches nothing, and reads
 * the server's response from the packet trace. See journal/ref-listing.md.
 */
final class RefLister {
    private static final String LIST_COMMAND = "> command=ls-refs\n";
    private static final Pattern RECEIVED_PACKET = Pattern.compile("(?m) packet: +fetch< (.*)$");

    /** The format is in gitprotocol-v2(5). The trace escapes other characters than ASCII with a backslash. */
    private static final Pattern REF_PACKET = Pattern.compile(
            "([0-9a-f]{40}) ([!-~&&[^\\\\]]+)(?: symref-target:([!-~&&[^\\\\]]+))?(?: peeled:([0-9a-f]{40}))?");

    private final Mirror mirror;

    /** False once a trace had no listing, because the remote lacks protocol version 2. */
    private volatile boolean supportsPrefixes = true;

    RefLister(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Returns lines in the format of {@code git ls-remote --symref} for at least the refs that start with one of {@code prefixes}. */
    String listRefs(String... prefixes) throws GitException {
        Optional<String> refs = supportsPrefixes ? parseTrace(traceListing(prefixes)) : Optional.empty();
        if (refs.isPresent()) {
            return refs.get();
        }
        List<String> arguments = new ArrayList<>(List.of("ls-remote", "--symref", Mirror.REMOTE));
        Stream.of(prefixes).forEach(prefix -> arguments.add(prefix + "*"));
        return mirror.getFetcher().readRemote(mirror.getRemoteGit(), arguments);
    }

    private String traceListing(String... prefixes) throws GitException {
        String unusedName = "*" + UUID.randomUUID() + ":refs/mergeq/unused/*";
        List<String> arguments = new ArrayList<>(List.of("fetch", "--quiet", "--no-write-fetch-head", Mirror.REMOTE));
        Stream.of(prefixes).forEach(prefix -> arguments.add(prefix + unusedName));
        // The suffix makes the mirror delete a file that a killed process left.
        Path file = mirror.getDirectory().resolve("trace-" + UUID.randomUUID() + ".lock");
        try {
            mirror.getFetcher()
                    .readRemote(mirror.getRemoteGit().withVariable("GIT_TRACE_PACKET", file.toString()), arguments);
            return Files.readString(file, ISO_8859_1);
        } catch (GitException e) {
            throw e;
        } catch (IOException e) {
            // With a full disk there is no trace, but git ls-remote still works.
            return "";
        } finally {
            boolean unused = file.toFile().delete();
        }
    }

    /** Returns nothing unless {@code trace} has a complete listing that needs no decoding. */
    private Optional<String> parseTrace(String trace) {
        int start = trace.indexOf(LIST_COMMAND);
        if (start < 0) {
            supportsPrefixes = trace.isEmpty();
            return Optional.empty();
        }
        StringBuilder lines = new StringBuilder();
        Matcher packet = RECEIVED_PACKET.matcher(trace.substring(start));
        while (packet.find()) {
            Matcher ref = REF_PACKET.matcher(packet.group(1));
            if (!ref.matches()) {
                return packet.group(1).equals("0000") ? Optional.of(lines.toString()) : Optional.empty();
            }
            if (ref.group(3) != null) {
                lines.append("ref: " + ref.group(3) + "\t" + ref.group(2) + "\n");
            }
            lines.append(ref.group(1) + "\t" + ref.group(2) + "\n");
            if (ref.group(4) != null) {
                lines.append(ref.group(4) + "\t" + ref.group(2) + "^{}\n");
            }
        }
        return Optional.empty();
    }
}
