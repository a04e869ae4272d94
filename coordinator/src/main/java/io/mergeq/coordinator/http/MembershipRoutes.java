package io.mergeq.coordinator.http;

import io.mergeq.api.AddCoordinatorRequest;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.MembershipDetail;
import io.mergeq.api.RecoveryReport;
import io.mergeq.api.RecoveryRequest;
import io.mergeq.replication.Membership;
import io.mergeq.replication.MembershipException;
import io.mergeq.replication.MembershipService;
import io.mergeq.replication.RecoveryPlan;
import io.mergeq.replication.ReplicationException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets administrators add, remove and replace coordinators, and recover a cluster that has permanently lost some. */
record MembershipRoutes(MembershipService members, PeerDirectory peers) {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipRoutes.class);

    void registerRoutes(ApiRouter router) {
        addRoute(router, "/v1/coordinators", call -> {
            AddCoordinatorRequest request = call.readBody(AddCoordinatorRequest.class);
            return changeMembers(call, request.name(), request.replaces());
        });
        addRoute(
                router,
                "/v1/coordinators/{name}/remove",
                call -> changeMembers(call, null, call.getIdParameter("name")));
        addRoute(router, "/v1/recovery", this::recoverCluster);
    }

    private static void addRoute(ApiRouter router, String path, ApiRouter.Handler handler) {
        router.addPost(path, call -> {
            call.requireAdministrator("change the coordinators");
            call.checkParameters();
            try {
                return handler.handleCall(call);
            } catch (MembershipException e) {
                throw new ApiException(ErrorCode.MEMBERSHIP_REFUSED, String.valueOf(e.getMessage()));
            } catch (ReplicationException e) {
                throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
            }
        });
    }

    private MembershipDetail changeMembers(ApiCall call, @Nullable String addedId, @Nullable String removedId) {
        Membership membership = members.changeMembers(addedId, removedId);
        LOG.info("User {} changed the coordinators to {}", call.getUserName(), membership.getMemberIds());
        return new MembershipDetail(List.copyOf(membership.voterIds()), List.copyOf(membership.learnerIds()));
    }

    private RecoveryReport recoverCluster(ApiCall call) {
        RecoveryRequest request = call.readBody(RecoveryRequest.class);
        boolean confirmed = Boolean.TRUE.equals(request.confirm());
        // A coordinator whose gRPC link has failed may still lead the others and serve clients.
        List<URI> lostUrls = request.lost().stream()
                .flatMap(name -> peers.findUrl(name).stream())
                .toList();
        if (!lostUrls.isEmpty()) {
            peers.createAnonymousClient(lostUrls.get(0)).requireNoAnswer(lostUrls, request.lost());
        }
        RecoveryPlan plan = members.recoverCluster(Set.copyOf(request.lost()), confirmed);
        String possibleLoss = describePossibleLoss(plan)
                + " Running builds are cancelled, and new ones start when every earlier lease has ended.";
        if (confirmed) {
            LOG.warn("User {} declared {} lost. {}", call.getUserName(), request.lost(), possibleLoss);
        }
        return new RecoveryReport(confirmed, List.copyOf(plan.survivorIds()), plan.majorityLost(), possibleLoss);
    }

    private static String describePossibleLoss(RecoveryPlan plan) {
        if (!plan.majorityLost()) {
            return "Every acknowledged request was synced on a survivor. Requests are lost only if a survivor's disk has also been"
                    + " erased, damaged or replaced with an older copy.";
        }
        return "The lost coordinators could acknowledge requests without the survivors whose disks are intact. "
                + plan.lastEntryTimeMs()
                        .map(timeMs -> "Any request or verdict after the survivors' last log entry, from "
                                + Instant.ofEpochMilli(timeMs) + " or later, is lost.")
                        .orElse(
                                "Any request or verdict may be lost, and the queue may start empty; consider restoring a backup instead.")
                + " Landing is paused, and pending changes are held: repeat the lost requests,"
                + " run mergeq confirm for the other changes, and then mergeq resume; with several queues, pass --all-queues to both.";
    }
}
