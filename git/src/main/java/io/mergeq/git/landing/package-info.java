/** Pushes landing intents under a fencing ref, and describes the pushes of others. */
@NullMarked
package io.mergeq.git.landing;

import org.jspecify.annotations.NullMarked;
