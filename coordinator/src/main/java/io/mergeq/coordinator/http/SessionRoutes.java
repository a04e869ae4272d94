package io.mergeq.coordinator.http;

import io.javalin.http.HandlerType;
import io.mergeq.api.RevokedSession;
import io.mergeq.api.SessionToken;
import io.mergeq.api.SignInCode;
import io.mergeq.api.SignInMethods;
import io.mergeq.coordinator.auth.Authenticator;
import io.mergeq.coordinator.auth.SignInLinks;
import java.util.List;

/** Starts and ends sessions. Only ending one needs a quorum. */
record SessionRoutes(
        PeerDirectory peers, Authenticator authenticator, SignInLinks links, List<SignInMethods.Provider> providers) {
    void registerRoutes(ApiRouter router) {
        router.addPost("/v1/sessions", call -> new SessionToken(authenticator.exchangeToken(call.getToken())));
        router.addPost(
                "/v1/sign-in-codes",
                call -> new SignInCode(links.createCode(authenticator.exchangeToken(call.getToken()))));
        router.addAnonymous(HandlerType.POST, "/auth/redeem", call -> redeemCode(call.readBody(SignInCode.class)));
        // The route checks the token itself, because a repeated request presents one that is already revoked here.
        router.addAnonymous(
                HandlerType.POST,
                "/v1/sign-out",
                call -> new RevokedSession(authenticator.revokeSession(call.getToken())));
        router.addAnonymous(HandlerType.GET, "/auth/methods", call -> new SignInMethods(providers));
    }

    /** Behind a load balancer, the request can reach another coordinator than the code's issuer. */
    private SessionToken redeemCode(SignInCode code) {
        String issuerId = SignInLinks.getIssuerId(code.code());
        return peers.findUrl(issuerId)
                .filter(url -> !issuerId.equals(peers.config().nodeId()))
                .map(url -> peers.createAnonymousClient(url).redeemSignInCode(code))
                .orElseGet(() -> new SessionToken(links.redeemCode(code.code())));
    }
}
