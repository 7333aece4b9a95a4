package io.epochlog.replication;

/** The median clock has jumped forward by {@code distanceMs} in total since {@code timeMs}, which is on the clock after the jumps. */
public record ClockJump(long timeMs, long distanceMs) {}
