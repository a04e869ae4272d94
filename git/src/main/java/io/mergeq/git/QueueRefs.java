package io.mergeq.git;

import io.mergeq.core.model.QueueSettings;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The branch on which one queue lands, and the names of that queue's own refs. Those names depend only on the branch, so two queues
 * that reach it by different URLs use one fence, which has one owner.
 *
 * @param branch the branch's short name, or empty for whatever the remote's HEAD names
 * @param usesDefaultNames whether the refs on the remote have the names of the default branch's, such as {@code refs/mergeq/fence}
 */
public record QueueRefs(String branch, boolean usesDefaultNames) {
    public static final QueueRefs DEFAULT = new QueueRefs("", true);
    public static final String BRANCH_PREFIX = "refs/heads/";

    private static final String ROOT = "refs/mergeq/";

    public static QueueRefs fromSettings(QueueSettings settings) {
        return new QueueRefs(settings.branch(), settings.usesDefaultRefs());
    }

    /** Returns the name of the mainline on the remote. */
    public String getRemoteRef() {
        return branch.isEmpty() ? "HEAD" : BRANCH_PREFIX + branch;
    }

    /** Returns the full name of this queue's ref or prefix {@code name}, such as {@code changes/}. */
    public String getOwnRef(String name) {
        return usesDefaultNames ? ROOT + name : ROOT + "branches/" + encodeBranch() + "/" + name;
    }

    /** Returns the prefix of the refs that each keep the commits of many pending changes reachable. */
    public String getSharedPinPrefix() {
        return getOwnRef("changes/shared-");
    }

    /** Returns this queue's fence in a repository whose default branch has {@code defaultFenceRef}. */
    public String getFenceRef(String defaultFenceRef) {
        if (usesDefaultNames) {
            return defaultFenceRef;
        }
        return defaultFenceRef.startsWith(ROOT)
                ? getOwnRef(defaultFenceRef.substring(ROOT.length()))
                : defaultFenceRef + "-" + encodeBranch();
    }

    /** Returns prefixes that cover the fences of all queues in a repository whose default branch has {@code defaultFenceRef}. */
    public static List<String> listFencePrefixes(String defaultFenceRef) {
        return defaultFenceRef.startsWith(ROOT)
                ? List.of(defaultFenceRef, ROOT + "branches/")
                : List.of(defaultFenceRef);
    }

    /** Returns whether {@link #getFenceRef} returns {@code ref} for some branch. */
    public static boolean isFenceRef(String ref, String defaultFenceRef) {
        String[] parts =
                new QueueRefs("PLACEHOLDER", false).getFenceRef(defaultFenceRef).split("PLACEHOLDER", 2);
        return ref.equals(defaultFenceRef) || ref.matches(Pattern.quote(parts[0]) + "[^/]+" + Pattern.quote(parts[1]));
    }

    /** Returns the mirror's copy of the mainline. It starts with {@link MirrorFiles#MAINLINE_REF}. */
    public String getLocalRef() {
        return branch.isEmpty()
                ? MirrorFiles.MAINLINE_REF
                : MirrorFiles.MAINLINE_REF + "-of/" + encodeBranch() + "/tip";
    }

    /** Returns one component of a ref's name, which differs for any two branches. */
    public String encodeBranch() {
        StringBuilder name = new StringBuilder();
        for (byte value : branch.getBytes(StandardCharsets.UTF_8)) {
            if (value > 0 && (Character.isLetterOrDigit(value) || value == '.' || value == '-')) {
                name.append((char) value);
            } else {
                name.append(value == '/' ? "_" : "=%02X".formatted(value));
            }
        }
        return name.toString();
    }
}
