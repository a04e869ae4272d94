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
