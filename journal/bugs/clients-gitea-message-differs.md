# A landing's subject differed from that of Gitea's merge button

A model found it as a tester, on Gitea 1.25.5.

**Cause.** `GiteaMessages` always wrote `#7`, which with an external tracker names an issue of that tracker. For a push to `refs/for/BRANCH`, it wrote an empty branch name.

**Fix.** With an external tracker it writes `!7`, and closes no issue. The API omits the topic of such a push, which only the web page shows, so the subject names `refs/pull/N/head` and still differs from the button's.
The topic is in none of these on 1.25.5: the pull request, its issue, the lists of both, its timeline, commits and files, the refs, the branches and the activity feed.

**Test:** `GiteaClientIT.messageRefersToThePullRequestDespiteAnExternalTracker`. `GiteaClientIT.messageNamesTheTopicOfAnAgitPullRequest` is expected to fail.
