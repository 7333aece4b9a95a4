package io.epochlog.storage.common;

/**
 * A batch boundary to which retention can advance without reading a file.
 *
 * @param cumulativeBytes the size of all batches before {@code offset}, from an arbitrary origin
 * @param appendTimeMs the broker's clock when the last batch before {@code offset} was appended
 */
public record RetentionMark(long offset, long cumulativeBytes, long appendTimeMs) {}
