package io.weft.protocol.record;

/**
 * Joins the CRC-32Cs of two runs of bytes without reading them again. A CRC is a remainder of polynomials, so the first
 * run's part in the whole is its own remainder times x to the number of bits that follow it.
 */
public final class Crcs {
    /** In the CRC's own order of bits, where the highest is x^0. */
    private static final int POLYNOMIAL = 0x82F63B78;

    private static final int ONE = 1 << 31;

    /** For each byte of a length and each value of it: x to the number of bits that this stands for. */
    private static final int[][] POWERS = new int[Integer.BYTES][256];

    static {
        int step = ONE >>> Byte.SIZE;
        for (int[] powers : POWERS) {
            powers[0] = ONE;
            for (int value = 1; value < powers.length; value++) {
                powers[value] = multiply(powers[value - 1], step);
            }
            step = multiply(powers[powers.length - 1], step);
        }
    }

    private Crcs() {}

    public static int join(int firstCrc, int secondCrc, int secondBytes) {
        int shifted = firstCrc;
        for (int place = 0, rest = secondBytes; rest != 0; place++, rest >>>= Byte.SIZE) {
            shifted = multiply(shifted, POWERS[place][rest & 0xFF]);
        }
        return shifted ^ secondCrc;
    }

    private static int multiply(int first, int second) {
        int product = 0;
        int term = second;
        for (int bits = first; bits != 0; bits <<= 1) {
            product ^= term & (bits >> 31);
            term = (term >>> 1) ^ (POLYNOMIAL & -(term & 1));
        }
        return product;
    }
}
