package io.epochlog.systemtests.history;

/**
 * One line of a transaction history. Each transaction of an ID has the next {@code number}, writes {@link #RECORD_COUNT} records
 * with the value "ID NUMBER INDEX", and commits its number as its group's offset.
 *
 * @param value the record's index for {@code READ}, the offset for {@code STABLE_OFFSET}, and otherwise 0
 * @param reader empty except for {@code READ}
 */
record TransactionEvent(Kind kind, String transactionalId, long number, long value, String reader) {
    static final int PARTITION_COUNT = 6;
    static final int RECORD_COUNT = 2 * PARTITION_COUNT;

    enum Kind {
        /** The group's offset, as read before the transaction began. */
        STABLE_OFFSET,
        /** A new instance was initialized while the transaction was open. */
        FENCED,
        COMMIT_REQUESTED,
        COMMITTED,
        READ
    }

    static TransactionEvent parseLine(String line) {
        String[] fields = line.split(" ", -1);
        return new TransactionEvent(
                Kind.valueOf(fields[0]),
                fields[1],
                Long.parseLong(fields[2]),
                fields.length > 3 ? Long.parseLong(fields[3]) : 0,
                fields.length > 4 ? fields[4] : "");
    }
}
