/** Codecs between the core types and their versioned stored formats. */
@NullMarked
package io.mergeq.protocol.storage;

import org.jspecify.annotations.NullMarked;
