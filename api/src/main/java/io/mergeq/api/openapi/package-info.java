/** The OpenAPI description, whose schemas are generated from the API's records. */
@NullMarked
package io.mergeq.api.openapi;

import org.jspecify.annotations.NullMarked;
