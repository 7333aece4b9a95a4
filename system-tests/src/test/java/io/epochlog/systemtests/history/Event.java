package io.epochlog.systemtests.history;

/**
 * One line of a history file. Fields that an event type does not use are -1.
 *
 * @param client the producer or consumer; a group member is named {@code group/member}
 * @param recordId unique per record, and increasing in the send order of one producer
 * @param checksum the CRC-32C of the record's key and value
 */
record Event(
        long timeMs,
        Type type,
        String client,
        int partition,
        long offset,
        int leaderEpoch,
        long recordId,
        long checksum) {
    enum Type {
        /** Written before the record is passed to the producer. */
        SEND,
        /** The offset is -1 if the broker answered DUPLICATE_SEQUENCE_NUMBER. */
        ACKNOWLEDGE,
        /** The consumer starts at the group's committed offset, or at 0 if there is none. */
        ASSIGN,
        FETCH,
        /** Written before the commit request. */
        COMMIT,
        COMMIT_ACKNOWLEDGE,
        /** Written before the requests whose results follow as COMMITTED_OFFSET and END_OFFSET. */
        QUERY,
        COMMITTED_OFFSET,
        END_OFFSET,
        /** A record of the log, read after the load has ended. */
        FINAL_READ,
        /** A send failed, or a consumer got an error that a retry does not resolve. */
        CLIENT_ERROR,
        /** Declares that a forced election removed the records from the offset on. The recordId is the next record's offset. */
        OFFSET_GAP,
        /** The last line of a complete history. */
        END
    }

    static Event parseLine(String line) {
        String[] fields = line.strip().split(" ", -1);
        if (fields.length != 8) {
            throw new IllegalArgumentException("expected 8 fields in history line: " + line);
        }
        return new Event(
                Long.parseLong(fields[0]),
                Type.valueOf(fields[1]),
                fields[2].intern(),
                Integer.parseInt(fields[3]),
                Long.parseLong(fields[4]),
                Integer.parseInt(fields[5]),
                Long.parseLong(fields[6]),
                Long.parseLong(fields[7]));
    }

    String formatLine() {
        return timeMs + " " + type + " " + client + " " + partition + " " + offset + " " + leaderEpoch + " " + recordId
                + " " + checksum;
    }

    Event withOffset(long newOffset) {
        return new Event(timeMs, type, client, partition, newOffset, leaderEpoch, recordId, checksum);
    }

    boolean isFromGroup() {
        return client.contains("/");
    }

    String getGroup() {
        int separatorIndex = client.indexOf('/');
        return separatorIndex < 0 ? client : client.substring(0, separatorIndex);
    }
}
