package io.weft.protocol.wire;

/** Names travel as UTF-8, which has one '?' for every half of a surrogate pair. So names with such halves would merge. */
public final class Names {
    private Names() {}

    /** Returns the name, or throws {@link IllegalArgumentException} unless it has only whole characters. */
    public static String requireWhole(String what, String name) {
        for (int i = 0; i < name.length(); ) {
            int codePoint = name.codePointAt(i);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw new IllegalArgumentException(
                        what + " has half of a surrogate pair at index " + i + ": cut names between whole characters");
            }
            i += Character.charCount(codePoint);
        }
        return name;
    }
}
