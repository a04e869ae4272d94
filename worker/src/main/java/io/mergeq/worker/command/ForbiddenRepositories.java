package io.mergeq.worker.command;

import io.mergeq.config.RepositoryUrls;
import io.mergeq.core.model.BuildSource;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.SubmoduleMirrors;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a repository's own files from naming another repository of the cluster, which the worker's account may be able to read.
 * That these files have landed is no permission, because only their own repository's reviewers have approved them.
 */
final class ForbiddenRepositories {
    private ForbiddenRepositories() {}

    /** Throws the error of an invalid tree if one of the resolved {@code urls} of a submodule is forbidden to {@code source}. */
    static void checkSubmodule(BuildSource source, Set<String> urls) throws GitException {
        Optional<String> refusal = findRefusal(source, urls.stream());
        if (refusal.isPresent()) {
            throw new GitException(SubmoduleMirrors.INVALID_SUBMODULE + ": " + refusal.get());
        }
    }

    /** Returns why Git LFS must not use the settings in {@code blob}, which need not exist. */
    static Optional<String> findLfsRefusal(BuildSource source, Git git, String blob) throws GitException {
        if (source.access().forbiddenRepositories().isEmpty()) {
            return Optional.empty();
        }
        List<String> settings = git.runUnchecked(
                        "", List.of("config", "-z", "--no-includes", "--blob", blob, "--get-regexp", "url$"))
                .splitFields();
        return findRefusal(source, settings.stream().map(setting -> setting.substring(setting.indexOf('\n') + 1)))
                .map(refusal -> "ignoring " + Checkout.LFS_SETTINGS_FILE + ": " + refusal);
    }

    private static Optional<String> findRefusal(BuildSource source, Stream<String> urls) {
        return urls.filter(url -> source.access().forbiddenRepositories().contains(RepositoryUrls.computePathKey(url)))
                .findFirst()
                .map(url -> Git.redactCredentials(url)
                        + " is another repository of this cluster; an operator can permit it with"
                        + " readable_repositories in the coordinators' configuration");
    }
}
