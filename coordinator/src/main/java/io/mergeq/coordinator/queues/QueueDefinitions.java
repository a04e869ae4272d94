package io.mergeq.coordinator.queues;

import com.google.common.base.CharMatcher;
import io.mergeq.api.ApiException;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.config.Values;
import io.mergeq.coordinator.landing.FenceStatus;
import io.mergeq.coordinator.landing.ForeignFences;
import io.mergeq.coordinator.landing.QueueLineage;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.RefListing;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Validates the settings of a new queue, and gives its repository and branch the one spelling under which the cluster knows them. */
public final class QueueDefinitions {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    /** An encoded name must fit into a file name, and the locale of a coordinator may encode only ASCII. */
    private static final Pattern BRANCH = Pattern.compile("[!-~&&[^~^:?*\\[\\\\]]{1,80}");

    /** See git-check-ref-format(1). The branches in {@code mergeq/} are mergeq's own. */
    private static final Pattern FORBIDDEN_PART =
            Pattern.compile("^[-/.]|^(mergeq|refs)/|^(HEAD|@)$|/[/.]|\\.\\.|@\\{|\\.lock(/|$)|[/.]$");

    private QueueDefinitions() {}

    /** A simulated queue has no branch, so its name stands for one. */
    static QueueSettings resolveSimulated(QueueName name, QueueSettings settings) {
        requireValidName(name);
        if (!settings.repository().isEmpty() || !settings.branch().isEmpty()) {
            throw ApiException.forField(
                    settings.repository().isEmpty() ? "branch" : "repository",
                    "requires a cluster with a repository, but this one simulates builds; omit it, or create a cluster with --repository");
        }
        return settings.withMainline("", name.value());
    }

    static boolean isSupportedBranch(String branch) {
        return BRANCH.matcher(branch).matches()
                && !FORBIDDEN_PART.matcher(branch).find();
    }

    static void requireValidName(QueueName name) {
        if (!NAME.matcher(name.value()).matches()) {
            throw ApiException.forField(
                    "name",
                    "must be 1 to 64 letters, digits, '.', '_' or '-', and start with a letter or digit, but was '"
                            + name + "'");
        }
    }

    /** Returns the short name of {@code branch}, which may be empty or a pattern. */
    static String normalizeBranch(String branch) {
        String name = branch.startsWith(QueueRefs.BRANCH_PREFIX)
                ? branch.substring(QueueRefs.BRANCH_PREFIX.length())
                : branch;
        if (!branch.isEmpty() && !isSupportedBranch(name.replaceFirst("\\*", "x"))) {
            throw ApiException.forField(
                    "branch",
                    "must be a branch's name of at most 80 ASCII characters outside mergeq/, with at most one *, but was '"
                            + branch + "'");
        }
        return name;
    }

    /** Returns the spelling of {@code url} among {@code urlsByRepository}, or else {@code url} itself. */
    static String normalizeRepository(String url, Map<String, String> urlsByRepository) {
        if (url.isEmpty()) {
            return url;
        }
        if (RepositoryUrls.containsSecret(url)) {
            throw ApiException.forField(
                    "repository",
                    "must have no credentials, because every coordinator's log stores it; put the URL with credentials into a file in "
                            + RepositoryCatalog.DIRECTORY_NAME + "/ beside each coordinator's configuration");
        }
        Path root = Path.of("/");
        try {
            if (CharMatcher.javaIsoControl().matchesAnyOf(url)
                    || url.matches("[\\w+.-]+::.*")
                    || (!url.startsWith("/")
                            && !Values.parseRepositoryUrl(url, root).equals(url))) {
                throw new IllegalArgumentException("must be a git URL or an absolute path");
            }
        } catch (IllegalArgumentException e) {
            throw ApiException.forField("repository", String.valueOf(e.getMessage()));
        }
        String key = RepositoryUrls.computeKey(url);
        return urlsByRepository.entrySet().stream()
                .filter(entry -> RepositoryUrls.computeKey(entry.getValue()).equals(key))
                .map(Map.Entry::getKey)
                .min(Comparator.naturalOrder())
                .orElse(url);
    }

    /** Resolves the branch of {@code settings} on the remote of {@code repository}, and throws if a queue other than {@code name} lands on it. */
    static QueueSettings resolveBranch(
            NodeContext node, OpenRepository repository, QueueName name, QueueSettings settings) throws GitException {
        Mirror mirror = repository.getMirror();
        String defaultFenceRef = repository.getConfig().landing().fenceRef();
        QueueRefs namedRefs = new QueueRefs(settings.branch(), settings.branch().isEmpty());
        RefListing listing = RefListing.readListing(
                mirror,
                settings.isPattern()
                        ? List.of(namedRefs
                                .getRemoteRef()
                                .substring(0, namedRefs.getRemoteRef().indexOf('*')))
                        : List.of(namedRefs.getRemoteRef(), namedRefs.getFenceRef(defaultFenceRef), defaultFenceRef));
        if (settings.isPattern()) {
            requireNoForeignFence(
                    node,
                    mirror,
                    listing.listBranches().stream()
                            .filter(branch -> settings.matchBranch(branch) != null)
                            .toList());
            return settings;
        }
        listing.findSymbolicTarget(settings.branch()).ifPresent(target -> {
            throw ApiException.forField(
                    "branch",
                    settings.branch() + " is a symbolic ref to " + target
                            + ", and a branch has only one queue; use the queue of " + target + ", or add one");
        });
        String branch = normalizeBranch(listing.findRefs(namedRefs, defaultFenceRef)
                .orElseThrow(() -> ApiException.forField(
                        "branch",
                        settings.branch().isEmpty()
                                ? "is required, because the repository has no default branch"
                                : settings.branch() + " does not exist in the repository; push it first"))
                .branchRef());
        Map<QueueName, QueueSettings> others = node.cluster()
                .readState(view -> view.getCluster().getQueues().stream()
                        .filter(queue -> !queue.getName().equals(name)
                                && queue.getSettings().repository().equals(settings.repository()))
                        .collect(Collectors.toMap(QueueView::getName, QueueView::getSettings)))
                .join();
        boolean isDefault = listing.isDefaultBranch(branch);
        others.forEach((otherName, other) -> {
            if (other.branch().equals(branch) || (isDefault && other.branch().isEmpty())) {
                throw createDuplicateError(branch, otherName);
            }
        });
        QueueSettings resolved = settings.withMainline(settings.repository(), branch)
                .withOrigin(isDefault && others.values().stream().noneMatch(QueueSettings::usesDefaultRefs), null);
        QueueRefs refs = QueueRefs.fromSettings(resolved);
        // The owner of the fence reveals a queue that reaches this branch through a URL with another key.
        FenceOwner.readOwner(
                        mirror.withRefs(refs),
                        listing.commitsByRef().getOrDefault(refs.getFenceRef(defaultFenceRef), ""))
                .flatMap(owner -> node.cluster()
                        .readState(view ->
                                QueueLineage.findQueue(view.getCluster(), node.getClusterLineage(), owner.lineage()))
                        .join())
                .filter(owner -> !owner.equals(name))
                .ifPresent(owner -> {
                    throw createDuplicateError(branch, owner);
                });
        requireNoForeignFence(node, mirror, List.of(branch));
        return resolved;
    }

    private static void requireNoForeignFence(NodeContext node, Mirror mirror, List<String> branches)
            throws GitException {
        ForeignFences.findOwnedRef(mirror, branches, node.getClusterLineage()).ifPresent(ref -> {
            throw ApiException.forField(
                    "repository",
                    "has a branch on which another cluster lands: that cluster owns " + ref
                            + "; correct the URL and the branch, or " + FenceStatus.describeTakeover(ref));
        });
    }

    private static ApiException createDuplicateError(String branch, QueueName owner) {
        return ApiException.forField("branch", branch + " of this repository already has the queue " + owner);
    }
}
