package io.mergeq.planner.inference;

/** Multiplies the factors that a bit mask selects, with one table lookup per byte. */
final class MaskProducts {
    private static final int TABLE_SIZE = 1 << Byte.SIZE;

    private final double[] products;

    /** Bit i of a mask selects {@code factors[i]}. */
    MaskProducts(double[] factors) {
        int lastTable = (factors.length - 1) / Byte.SIZE;
        products = new double[lastTable * TABLE_SIZE + (1 << (factors.length - lastTable * Byte.SIZE))];
        for (int index = 0; index < products.length; index++) {
            int bits = index % TABLE_SIZE;
            products[index] = bits == 0
                    ? 1
                    : products[index & (index - 1)]
                            * factors[index / TABLE_SIZE * Byte.SIZE + Integer.numberOfTrailingZeros(bits)];
        }
    }

    double computeProduct(long mask) {
        double product = 1;
        int offset = 0;
        for (long remaining = mask; remaining != 0; remaining >>>= Byte.SIZE) {
            product *= products[offset + (int) (remaining & (TABLE_SIZE - 1))];
            offset += TABLE_SIZE;
        }
        return product;
    }
}
