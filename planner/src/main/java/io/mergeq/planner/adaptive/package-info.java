/** The default policy: it funds the builds that are expected to save the most delay. */
@NullMarked
package io.mergeq.planner.adaptive;

import org.jspecify.annotations.NullMarked;
