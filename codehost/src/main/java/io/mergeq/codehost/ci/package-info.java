/** Reads and cancels runs on the team's CI. See journal/team-ci-client.md. */
@NullMarked
package io.mergeq.codehost.ci;

import org.jspecify.annotations.NullMarked;
