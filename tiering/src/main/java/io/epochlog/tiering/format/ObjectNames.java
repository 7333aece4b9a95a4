package io.epochlog.tiering.format;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.RemotePointer;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The keys in a bucket: {@code CLUSTER/TOPIC/PARTITION/} followed by a name. An object's name is {@code OFFSET-ATTEMPT-NONCE.KIND}, so that
 * a listing is in offset order. A commit marker (S6) has no content: its name, which sorts after those, identifies the root.
 */
public final class ObjectNames {
    public static final String MARKER_PREFIX = "commit-";

    private static final Pattern OBJECT_NAME =
            Pattern.compile("([0-8]\\d{18})-([0-7][0-9a-f]{15})-[0-9a-f]{8}\\.[a-z0-9]+");
    private static final Pattern MARKER_NAME = Pattern.compile(
            MARKER_PREFIX + "([0-7][0-9a-f]{15})-([0-9a-f]{8})-([0-8]\\d{18})-([0-9a-f]{8})-([0-9a-f]{8})");
    private static final HexFormat HEX = HexFormat.of();

    /** What the name of an object says. {@code root} is null unless it is a commit marker, whose {@code offset} is the highest possible. */
    public record ParsedName(
            long offset, AttemptId attempt, @Nullable ObjectRange root) {}

    private ObjectNames() {}

    public static String formatTopicPrefix(UUID clusterId, UUID topicId) {
        return clusterId + "/" + topicId + "/";
    }

    public static String formatPartitionPrefix(UUID clusterId, PartitionId partitionId) {
        return formatTopicPrefix(clusterId, partitionId.topicId()) + partitionId.index() + "/";
    }

    /** Returns a string that sorts after the names of lower offsets, and before all others. */
    public static String formatOffset(long offset) {
        String digits = Long.toString(offset);
        return "0".repeat(19 - digits.length()) + digits;
    }

    /** {@code offset} is the start of an index entry, and the end of a root or its state. */
    public static String formatName(long offset, AttemptId attempt, String kind) {
        return formatOffset(offset) + "-" + formatAttempt(attempt) + "." + kind;
    }

    public static String formatRootName(long endOffset, AttemptId attempt) {
        return formatName(endOffset, attempt, "root");
    }

    public static String formatMarkerName(RemotePointer pointer) {
        return MARKER_PREFIX + formatAttempt(AttemptId.extractFrom(pointer)) + "-"
                + formatOffset(pointer.getRootEndOffset()) + "-" + HEX.toHexDigits(pointer.rootLength()) + "-"
                + HEX.toHexDigits(pointer.rootChecksum());
    }

    public static ObjectRange locateRoot(RemotePointer pointer) {
        return new ObjectRange(
                formatRootName(pointer.getRootEndOffset(), AttemptId.extractFrom(pointer)),
                0,
                pointer.rootLength(),
                pointer.rootChecksum());
    }

    /** Returns null for a name that no broker has written. The nonce of an object other than a marker is omitted. */
    public static @Nullable ParsedName parseName(String name) {
        Matcher object = OBJECT_NAME.matcher(name);
        if (object.matches()) {
            return new ParsedName(
                    Long.parseLong(object.group(1)),
                    new AttemptId(HexFormat.fromHexDigitsToLong(object.group(2)), 0),
                    null);
        }
        Matcher marker = MARKER_NAME.matcher(name);
        if (!marker.matches()) {
            return null;
        }
        AttemptId attempt =
                new AttemptId(HexFormat.fromHexDigitsToLong(marker.group(1)), HexFormat.fromHexDigits(marker.group(2)));
        return new ParsedName(
                Long.MAX_VALUE,
                attempt,
                new ObjectRange(
                        formatRootName(Long.parseLong(marker.group(3)), attempt),
                        0,
                        HexFormat.fromHexDigits(marker.group(4)),
                        HexFormat.fromHexDigits(marker.group(5))));
    }

    private static String formatAttempt(AttemptId attempt) {
        return HEX.toHexDigits(attempt.number()) + "-" + HEX.toHexDigits(attempt.nonce());
    }
}
