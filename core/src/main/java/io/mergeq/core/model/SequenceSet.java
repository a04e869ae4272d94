package io.mergeq.core.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntConsumer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * An immutable set of changes, as a compressed bitmap of their sequences. A range of consecutive sequences takes 4 bytes, and
 * any subset of 65,536 consecutive sequences at most 8 KiB.
 */
public final class SequenceSet {
    public static final SequenceSet EMPTY = new SequenceSet(new RoaringBitmap());

    private final RoaringBitmap bitmap;

    private SequenceSet(RoaringBitmap bitmap) {
        this.bitmap = bitmap;
    }

    public static SequenceSet of(LongStream sequences) {
        return compressBitmap(
                RoaringBitmap.bitmapOf(sequences.mapToInt(Math::toIntExact).toArray()));
    }

    public SequenceSet union(SequenceSet other) {
        return other.bitmap.isEmpty() ? this : compressBitmap(RoaringBitmap.or(bitmap, other.bitmap));
    }

    public SequenceSet difference(SequenceSet other) {
        return compressBitmap(RoaringBitmap.andNot(bitmap, other.bitmap));
    }

    /** Parses the result of {@link #toBytes}. */
    public static SequenceSet fromBytes(ByteBuffer bytes) {
        return new SequenceSet(new ImmutableRoaringBitmap(bytes).toRoaringBitmap());
    }

    /** Returns the set in the portable Roaring format. */
    public ByteBuffer toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(getByteCount());
        bitmap.serialize(bytes);
        return bytes.flip();
    }

    public int getByteCount() {
        return bitmap.serializedSizeInBytes();
    }

    public int size() {
        return bitmap.getCardinality();
    }

    public boolean contains(long sequence) {
        return bitmap.contains(Math.toIntExact(sequence));
    }

    public boolean intersects(SequenceSet other) {
        return RoaringBitmap.intersects(bitmap, other.bitmap);
    }

    /** Returns the greatest sequence, or -1 if the set is empty. */
    public long findLastSequence() {
        return bitmap.isEmpty() ? -1 : bitmap.last();
    }

    /** Returns the set of the {@code limit} smallest sequences. */
    public SequenceSet selectFirst(int limit) {
        return limit >= size() ? this : new SequenceSet(bitmap.limit(limit));
    }

    /** Returns the sequences in ascending order. */
    public LongStream streamSequences() {
        return Arrays.stream(bitmap.toArray()).asLongStream();
    }

    /** Visits the sequences in ascending order. */
    public void forEachSequence(LongConsumer action) {
        bitmap.forEach((IntConsumer) action::accept);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SequenceSet set && bitmap.equals(set.bitmap);
    }

    /** The bitmap's own hash code depends on its compression. */
    @Override
    public int hashCode() {
        return Arrays.hashCode(bitmap.toArray());
    }

    @Override
    public String toString() {
        return Arrays.toString(bitmap.toArray());
    }

    private static SequenceSet compressBitmap(RoaringBitmap bitmap) {
        bitmap.runOptimize();
        bitmap.trim();
        return bitmap.isEmpty() ? EMPTY : new SequenceSet(bitmap);
    }
}
