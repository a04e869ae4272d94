/** The simulated build model, shared by workers and the virtual-time simulator. */
@NullMarked
package io.mergeq.worker.simulated;

import org.jspecify.annotations.NullMarked;
