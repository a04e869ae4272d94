package io.mergeq.worker.command;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.SubmoduleMirrors;
import io.mergeq.git.TreeEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the commits of a submodule whose settings may name a server. A change can pin any commit, even that of a pull request.
 *
 * @param mirror the submodule's mirror, which has the commit of {@code submodule}
 * @param pins the commits of that repository that the mainline has
 */
record SubmoduleSettings(
        SubmoduleMirrors mirrors, Mirror mirror, Submodule submodule, List<String> pins, Set<String> landedUrls) {
    static final String NO_COMMIT = "0".repeat(40);

    /** Returns the commit whose {@code .lfsconfig} applies, or {@link #NO_COMMIT}. */
    String findLfsCommit() throws IOException {
        String commit = submodule.commit();
        if (pins.contains(commit) || !hasFile(commit, Checkout.LFS_SETTINGS_FILE)) {
            return commit;
        }
        for (String pin : pins) {
            if (mirror.containsCommits(List.of(pin))
                    && mirror.getGit()
                            .runCommand("diff-tree", "--name-only", pin, commit, "--", Checkout.LFS_SETTINGS_FILE)
                            .output()
                            .isEmpty()) {
                return commit;
            }
        }
        return mirrors.fetchDefaultBranch(getUrl()).orElse(pins.isEmpty() ? NO_COMMIT : pins.get(0));
    }

    /** Returns the commits whose {@code .gitmodules} list the permitted nested submodules. */
    List<String> listUrlCommits() throws IOException {
        List<String> commits = new ArrayList<>();
        if (hasFile(submodule.commit(), Submodule.SETTINGS_FILE)) {
            for (String pin : pins) {
                fetchPin(pin).ifPresent(commits::add);
            }
        }
        return commits;
    }

    /** The default branch replaces a commit that the server has pruned, so that the mainline can be repaired. */
    private Optional<String> fetchPin(String pin) throws IOException {
        try {
            if (!mirror.containsCommits(List.of(pin))) {
                mirrors.fetchCommit(getUrl(), pin, landedUrls);
            }
            return Optional.of(pin);
        } catch (GitException e) {
            if (!CheckoutErrors.isInvalidTree(e)) {
                throw e;
            }
            return mirrors.fetchDefaultBranch(getUrl());
        }
    }

    private boolean hasFile(String commit, String path) throws GitException {
        return !TreeEntry.findEntries(mirror.getGit(), commit, List.of(path)).isEmpty();
    }

    private String getUrl() {
        return Objects.requireNonNull(submodule.url());
    }
}
