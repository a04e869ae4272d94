/** The evidence that a change needs to fail, and the validation of what the leader proposes about other causes of failures. */
@NullMarked
package io.mergeq.core.attribution;

import org.jspecify.annotations.NullMarked;
