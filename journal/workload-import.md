# Importing git histories

## The dependency count
An import needs a measure of overlap that does not depend on the policy. On one seed of `peak`, the earlier changes that
share a target number 11.0 within the mean build duration, 14.7 within the longest, and 12.8 if they are pending under
the oracle. The last needs no window, so the command uses it.

## Granularity
Directory depth has too few values to reach a requested count. The importer instead splits each directory that more
than K commits change, and bisects K. These are the counts reached for a request of 13, over three ranges of about 7,200
commits each:

| Repository | Count |
| --- | --- |
| rails/rails | 13.0 |
| golang/go | 12.9 to 13.3 |
| SerenityOS/serenity | 12.8 to 15.2 |
| quarkusio/quarkus | 13.7 to 20.2, with over 20,000 targets |
| quarkusio/quarkus with `--exclude ^bom/` | 13.0 to 13.2, with about 1,000 targets |

No split helps when many commits change the same file, such as a list of dependency versions.

## Arrivals
Scaling all gaps by one factor would turn a busy quarter into an hour of overload, and Poisson arrivals would separate
the related commits that arrive together. Neither was built. The importer anchors every 100th commit, about five minutes
at peak, to a Poisson process. Other block sizes are unmeasured.

## Stacks
A stacked change has all targets of its parent, so stacks raise the lowest dependency count that splitting can reach. These are the
counts for a request of 13, on the newest 7,232 commits:

| Repository | Stacks of up to 8 | Up to 3, excluding `\.(md\|txt\|lock\|num)$\|build\.info$` |
| --- | --- | --- |
| FFmpeg/FFmpeg | 14.5 | |
| golang/go | 13.0 | |
| neovim/neovim | 29.4 | 18.4 |
| openssl/openssl | 22.1 | 13.0 |
| rails/rails | 37.6 | 13.0 |
| SerenityOS/serenity | 28.1 | 13.0 |

A request of 40 with stacks of up to 8 gives 39.9 to 44.5 on all six.

## The built-in package graph
The graph is fixed, and its seed decides how wide the popular packages are. Over eight seeds, `layered` had 6.6 to 7.9 targets per
change and 12.1 to 13.7 overlapping changes among the previous 400. The reference generator has 7.7 and 12.6. Seed 1 has 7.4 and 12.5.
