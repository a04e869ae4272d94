/** What a follower forwards to the leader: commands and lease renewals. */
@NullMarked
package io.mergeq.protocol.peer;

import org.jspecify.annotations.NullMarked;
