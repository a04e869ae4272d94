/** A local server with the part of GitHub's API that mergeq uses. It checks traffic against GitHub's descriptions and limits. */
@NullMarked
package io.mergeq.faults.pulls.github;

import org.jspecify.annotations.NullMarked;
