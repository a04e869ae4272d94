package io.mergeq.api;

import java.util.List;

/** The ways to sign in without a token. */
public record SignInMethods(List<Provider> providers) {
    /** A browser signs in with the provider {@code name} by opening {@code url}, which is relative to the web page. */
    public record Provider(String name, String url) {}
}
