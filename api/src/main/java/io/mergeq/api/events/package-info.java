/** The JSON form of the event log. */
@NullMarked
package io.mergeq.api.events;

import org.jspecify.annotations.NullMarked;
