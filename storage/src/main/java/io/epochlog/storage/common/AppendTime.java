package io.epochlog.storage.common;

/**
 * The leader's stamp on a run of consecutive batches (R11). In a list, each run starts where the previous one ends.
 *
 * @param endOffset the batch boundary at which the run ends
 * @param timeMs the stamp; a file format that does not store every stamp gives a later one, never an earlier one
 */
public record AppendTime(long endOffset, long timeMs) {}
