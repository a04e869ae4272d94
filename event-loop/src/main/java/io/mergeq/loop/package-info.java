/** The single-threaded event loop on which coordinator and worker logic runs, in real or virtual time. */
@NullMarked
package io.mergeq.loop;

import org.jspecify.annotations.NullMarked;
