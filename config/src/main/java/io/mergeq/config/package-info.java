/** Configuration files, credentials and TLS material. */
@NullMarked
package io.mergeq.config;

import org.jspecify.annotations.NullMarked;
