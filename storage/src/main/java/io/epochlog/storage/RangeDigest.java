package io.epochlog.storage;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The answer to a {@link DigestRequest}, from a replica that holds the range committed.
 *
 * @param digest the SHA-256 of the batch headers, each of which has the CRC of its batch
 * @param epochs the history entries after the request's position that start below its end offset
 */
public record RangeDigest(ByteBuffer digest, List<EpochEntry> epochs) {}
