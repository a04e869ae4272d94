/** How the queue tells a defective change from a failing worker, an outage or a broken mainline. */
@NullMarked
package io.mergeq.core.attribution;

import org.jspecify.annotations.NullMarked;
