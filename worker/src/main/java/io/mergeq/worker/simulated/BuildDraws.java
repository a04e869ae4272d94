package io.mergeq.worker.simulated;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The pseudo-random values of one build: consecutive 32-bit words of SHA-256 of {@code seed:id:ordinal}. */
record BuildDraws(double flake, long flakeTarget, double duration, double flakeTime, int flakeTest) {
    private static final int TEST_COUNT = 20;
    private static final int FLAKY_TEST_COUNT = 2;
    private static final int FLAKE_TEST_BYTE = 8;

    static BuildDraws computeDraws(long seed, String id, int ordinal) {
        ByteBuffer digest = ByteBuffer.wrap(computeSha256(seed + ":" + id + ":" + ordinal));
        return new BuildDraws(
                readFraction(digest),
                Integer.toUnsignedLong(digest.getInt()),
                readFraction(digest),
                readFraction(digest),
                Byte.toUnsignedInt(digest.get(FLAKE_TEST_BYTE)) % FLAKY_TEST_COUNT);
    }

    /** Returns the index of the test of {@code target} that every defect of change {@code changeId} fails. */
    static int computeDefectTest(String changeId, String target) {
        return Integer.remainderUnsigned(
                ByteBuffer.wrap(computeSha256(changeId + ":" + target)).getInt(), TEST_COUNT);
    }

    /** Returns the value that decides whether the intermittent defects of change {@code changeId} are active in a build. */
    static double computeDefectDraw(long seed, String id, int ordinal, String changeId) {
        return computeFraction(seed + ":" + id + ":" + ordinal + ":" + changeId);
    }

    static double computeFraction(String text) {
        return readFraction(ByteBuffer.wrap(computeSha256(text)));
    }

    private static double readFraction(ByteBuffer digest) {
        return (double) Integer.toUnsignedLong(digest.getInt()) / 0x1p32;
    }

    private static byte[] computeSha256(String text) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the Java platform must provide SHA-256", exception);
        }
    }
}
