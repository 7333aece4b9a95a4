package io.epochlog.controller.state;

/** The incarnations of one broker from {@code start} to below {@code end}. */
public record IncarnationRange(long start, long end) {
    /** Incarnations begin at 1, so this holds none, but adjoins the first. */
    public static final IncarnationRange NONE = new IncarnationRange(0, 1);

    public static IncarnationRange createSingleton(long incarnation) {
        return new IncarnationRange(incarnation, incarnation + 1);
    }

    public boolean containsIncarnation(long incarnation) {
        return start <= incarnation && incarnation < end;
    }

    /** Returns the union if that is one range, and otherwise the later range. */
    public IncarnationRange mergeRange(IncarnationRange other) {
        if (other.start <= end && start <= other.end) {
            return new IncarnationRange(Math.min(start, other.start), Math.max(end, other.end));
        }
        return other.start > start ? other : this;
    }
}
