/** The commits and branches that start runs on the team's CI. See journal/team-ci-client.md. */
@NullMarked
package io.mergeq.git.ci;

import org.jspecify.annotations.NullMarked;
