package io.mergeq.worker.command;

import io.mergeq.config.RepositoryUrls;
import io.mergeq.core.model.BuildSource;
import io.mergeq.git.Git;
import io.mergeq.git.GitException;
import io.mergeq.git.SubmoduleMirrors;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a repository's own files from naming another repository of the cluster, which the worker's account may be able to read.
 * That these files have landed is no permission, because only their own repository's reviewers have approved them.
 */
final class ForbiddenRepositories {
    private static final String REMEDY =
            "; an operator can permit it with readable_repositories in the coordinators' configuration";

    private ForbiddenRepositories() {}

    /**
     * Throws the error of an invalid tree if the submodule {@code url} is forbidden to {@code source}, and otherwise returns the access of its
     * checkout. A relative URL names one repository beside the worker's mirror, in {@code resolvedUrls}, and one beside the primary.
     */
    static BuildSource.Access checkSubmodule(BuildSource source, String url, Set<String> resolvedUrls)
            throws GitException {
        String parentPath = source.access().primaryPath();
        String primaryPath = SubmoduleMirrors.isRelativeUrl(url) && !parentPath.isEmpty()
                ? com.google.common.io.Files.simplifyPath(parentPath + "/" + url)
                : resolvedUrls.stream()
                        .map(RepositoryUrls::computePath)
                        .findFirst()
                        .orElse("");
        Optional<String> refusal =
                findRefusal(source, resolvedUrls.stream().flatMap(resolved -> Stream.of(resolved, primaryPath)));
        if (refusal.isPresent()) {
            throw new GitException(SubmoduleMirrors.INVALID_SUBMODULE + ": " + refusal.get());
        }
        return source.access().withPrimaryPath(primaryPath);
    }

    /**
     * No list has every URL of a repository, such as a former name that its host redirects. Its fence identifies it under all of them, so a
     * submodule with a fence must be among the readable repositories of its {@code access}.
     */
    static void checkFence(
            BuildSource.Access access, SubmoduleMirrors mirrors, Submodule submodule, Set<String> resolvedUrls)
            throws IOException {
        List<String> readableKeys = access.readableRepositories();
        for (String url : resolvedUrls) {
            if (!readableKeys.isEmpty()
                    && Stream.of(url, access.primaryPath())
                            .map(RepositoryUrls::computePathKey)
                            .noneMatch(readableKeys::contains)
                    && mirrors.needsFetchFromQueue(url, submodule.commit())) {
                throw new GitException(SubmoduleMirrors.INVALID_SUBMODULE + ": " + Git.redactCredentials(url)
                        + " has a merge queue, so it may be another repository of this cluster" + REMEDY);
            }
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
                .map(url -> Git.redactCredentials(url) + " is another repository of this cluster" + REMEDY);
    }
}
