package io.mergeq.coordinator.http;

import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.EagerContentHandler;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/** Reads a small request body before the request gets a thread and a permit, so that a stalled upload holds neither. */
final class BodyPreloader extends EagerContentHandler {
    static final int MAX_BODY_BYTES = 32 << 10;

    BodyPreloader() {
        super(new RetainedContentLoaderFactory(MAX_BODY_BYTES, /* framingOverhead= */ -1, /* reject= */ false));
        exclude(request -> request.getLength() > MAX_BODY_BYTES);
    }

    @Override
    protected boolean onConditionsMet(Request request, Response response, Callback callback) throws Exception {
        return super.onConditionsMet(new TimedRequest(request), response, callback);
    }

    /** Jetty reports the idle timeout as a transient failure, after which its loader would go on waiting. */
    private static final class TimedRequest extends Request.Wrapper {
        TimedRequest(Request request) {
            super(request);
        }

        @Override
        public Content.@Nullable Chunk read() {
            Content.Chunk chunk = super.read();
            return Content.Chunk.isFailure(chunk, /* last= */ false)
                    ? Content.Chunk.from(chunk.getFailure(), /* last= */ true)
                    : chunk;
        }
    }
}
