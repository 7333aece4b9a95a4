package io.epochlog.tiering.format;

import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * S18: an empty object that shows that a history of the cluster uses the bucket. Its name is {@code INDEX-TIME-NONCE-ACTIVATION.ROLE}, so a later
 * claim of one activation sorts after the earlier ones, and a listing that misses a deleted claim has its successor.
 *
 * @param imageIndex with {@code activationId}, identifies the metadata image of the broker that wrote it
 * @param writer whether that history writes commit markers
 */
public record BucketClaim(String name, long imageIndex, long activationId, boolean writer) {
    private static final Pattern NAME =
            Pattern.compile("([0-9a-f]{16})-[0-9a-f]{16}-[0-9a-f]{8}-([0-9a-f]{16})\\.(writer|reader)");
    private static final HexFormat HEX = HexFormat.of();

    public static String formatPrefix(UUID clusterId) {
        return clusterId + "/claims/";
    }

    public static BucketClaim createClaim(long imageIndex, long timeMs, int nonce, long activationId, boolean writer) {
        return new BucketClaim(
                HEX.toHexDigits(imageIndex) + "-" + HEX.toHexDigits(timeMs) + "-" + HEX.toHexDigits(nonce) + "-"
                        + HEX.toHexDigits(activationId) + (writer ? ".writer" : ".reader"),
                imageIndex,
                activationId,
                writer);
    }

    /** Returns null for a name that no broker has written. */
    public static @Nullable BucketClaim parseName(String name) {
        Matcher matcher = NAME.matcher(name);
        return matcher.matches()
                ? new BucketClaim(
                        name,
                        HexFormat.fromHexDigitsToLong(matcher.group(1)),
                        HexFormat.fromHexDigitsToLong(matcher.group(2)),
                        matcher.group(3).equals("writer"))
                : null;
    }

    /** Returns whether {@code earlier} shows no other history anything that this claim does not. */
    public boolean supersedesClaim(BucketClaim earlier) {
        return earlier.activationId == activationId && earlier.name.compareTo(name) < 0 && (writer || !earlier.writer);
    }
}
