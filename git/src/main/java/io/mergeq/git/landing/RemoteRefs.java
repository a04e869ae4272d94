package io.mergeq.git.landing;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.util.HashMap;
import java.util.Map;

/**
 * The refs of the remote that a landing updates.
 *
 * @param branchRef the full name of the default branch
 * @param fence the value of the fencing ref, or empty if it does not exist
 */
public record RemoteRefs(String branchRef, String tip, String fence) {
    public static final String FENCE_REF = "refs/mergeq/fence";

    private static final String SYMBOLIC_PREFIX = "ref: ";

    public static RemoteRefs readRefs(Mirror mirror, String fenceRef) throws GitException {
        mirror.repairIfDamaged();
        String output = mirror.listRemoteRefs("HEAD", fenceRef);
        String branchRef = null;
        Map<String, String> commitsByRef = new HashMap<>();
        for (String line : output.lines().toList()) {
            String[] fields = line.split("\t", 2);
            if (!fields[0].startsWith(SYMBOLIC_PREFIX)) {
                commitsByRef.put(fields[1], fields[0]);
            } else if (fields[1].equals("HEAD")) {
                branchRef = fields[0].substring(SYMBOLIC_PREFIX.length());
            }
        }
        String tip = commitsByRef.get("HEAD");
        if (branchRef == null || tip == null) {
            throw new GitException("the remote has no default branch: its HEAD names no existing branch");
        }
        return new RemoteRefs(branchRef, tip, commitsByRef.getOrDefault(fenceRef, ""));
    }
}
