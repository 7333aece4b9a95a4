package io.epochlog.systemtests.history;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Appends events from any thread. The line order is the real-time order of the events. */
final class HistoryFile implements Closeable {
    private static final String HEADER = "epochlog-history 1";

    private final BufferedWriter writer;
    private final Map<Event.Type, Long> eventCounts = new EnumMap<>(Event.Type.class);
    private final long startTimeMs = System.currentTimeMillis();
    private final long startTimeNs = System.nanoTime();

    HistoryFile(Path file) throws IOException {
        writer = Files.newBufferedWriter(file);
        writer.write(HEADER + "\n");
    }

    static List<Event> readEvents(Path file) throws IOException {
        try (Stream<String> lines = Files.lines(file)) {
            Iterator<String> iterator = lines.filter(line -> !line.isBlank()).iterator();
            if (!iterator.hasNext() || !iterator.next().strip().equals(HEADER)) {
                throw new IllegalArgumentException(file + " does not start with \"" + HEADER + "\"");
            }
            List<Event> events = new ArrayList<>();
            iterator.forEachRemaining(line -> events.add(Event.parseLine(line)));
            return events;
        }
    }

    void appendEvent(Event.Type type, String client, int partition, long offset) {
        appendEvent(type, client, partition, offset, -1, -1, -1);
    }

    synchronized void appendEvent(
            Event.Type type, String client, int partition, long offset, int leaderEpoch, long recordId, long checksum) {
        eventCounts.merge(type, 1L, Long::sum);
        long timeMs = startTimeMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startTimeNs);
        try {
            writer.write(
                    new Event(timeMs, type, client, partition, offset, leaderEpoch, recordId, checksum).formatLine());
            writer.write('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized long getEventCount(Event.Type type) {
        return eventCounts.getOrDefault(type, 0L);
    }

    /** Records a CLIENT_ERROR and prints its cause. */
    void appendError(String client, int partition, Exception cause) {
        appendEvent(Event.Type.CLIENT_ERROR, client, partition, -1);
        System.err.println("client=" + client + " partition=" + partition + ": " + cause);
    }

    @Override
    public synchronized void close() throws IOException {
        writer.close();
    }
}
