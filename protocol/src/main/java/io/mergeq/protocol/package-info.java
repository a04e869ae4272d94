/** Protobuf schemas of the stored formats and the worker stream, and their codecs. */
@NullMarked
package io.mergeq.protocol;

import org.jspecify.annotations.NullMarked;
