package io.mergeq.git;

import java.util.Optional;
import java.util.regex.Pattern;

/** Recognizes git's messages about damaged repositories. Git has no exit status for damage. */
final class DamageMessages {
    private static final Pattern ERROR = Pattern.compile("(?m)^(error|fatal): ");

    /** The lookahead excludes the messages that quote a name which a user chose. */
    private static final Pattern DAMAGE = Pattern.compile("(?im)^(error|fatal): (?!couldn't find|invalid path).*("
            + "corrupt|broken (ref|link)|reference broken|bad (object|tree|config|packed)|missing (blob|tree|commit|object)"
            + "|(unable to|could not|failed to|cannot) (read|parse|unpack) .*[0-9a-f]{40}|invalid object|not a tree"
            + "|inflate|unresolved delta|did not send all|object file|packfile|\\.idx|packed-refs|commit-graph"
            + "|multi-pack-index|not a git repository: '\\.'|'" + Mirror.REMOTE + "' does not appear)");

    /** A complaint about a malformed object is not about damage: a new clone would hold the same object. */
    private static final Pattern FSCK_REMARK = Pattern.compile("notice: .*|warning.*|error in \\w+ [0-9a-f]{40}: .*");

    private DamageMessages() {}

    static boolean reportsError(GitResult result) {
        return ERROR.matcher(result.errorOutput()).find();
    }

    /** Returns whether {@code result} names a damaged or missing file, which may be the remote's. */
    static boolean reportsDamage(GitResult result) {
        return DAMAGE.matcher(result.errorOutput()).find();
    }

    static Optional<String> findFsckDamage(GitResult fsck) {
        return (fsck.errorOutput() + fsck.output())
                .lines()
                .filter(line ->
                        fsck.exitStatus() != 0 && !FSCK_REMARK.matcher(line).matches())
                .findFirst();
    }
}
