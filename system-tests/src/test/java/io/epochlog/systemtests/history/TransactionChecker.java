package io.epochlog.systemtests.history;

import io.epochlog.systemtests.history.TransactionEvent.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks a transaction history in which every {@code read_committed} reader has reached the log end. */
final class TransactionChecker {
    private final List<String> violations = new ArrayList<>();
    private final Set<String> readers;

    private TransactionChecker(Set<String> readers) {
        this.readers = readers;
    }

    static List<String> findViolations(List<TransactionEvent> events, Set<String> readers) {
        TransactionChecker checker = new TransactionChecker(readers);
        events.stream()
                .collect(Collectors.groupingBy(TransactionEvent::transactionalId))
                .values()
                .forEach(checker::checkProducer);
        return checker.violations;
    }

    private void checkProducer(List<TransactionEvent> events) {
        long lastVisibleNumber = -1;
        for (List<TransactionEvent> transaction : events.stream()
                .collect(Collectors.groupingBy(TransactionEvent::number, TreeMap::new, Collectors.toList()))
                .values()) {
            if (checkTransaction(transaction, lastVisibleNumber)) {
                lastVisibleNumber = transaction.getFirst().number();
            }
        }
        Map<String, Long> lastSequencesByReaderAndPartition = new HashMap<>();
        events.stream().filter(event -> event.kind() == Kind.READ).forEach(read -> {
            long sequence = read.number() * TransactionEvent.RECORD_COUNT + read.value();
            Long previous = lastSequencesByReaderAndPartition.put(
                    read.reader() + " " + read.value() % TransactionEvent.PARTITION_COUNT, sequence);
            checkProperty(previous == null || previous < sequence, "duplicate or reordering", read);
        });
    }

    /** Returns whether a reader has seen the transaction. */
    private boolean checkTransaction(List<TransactionEvent> events, long lastVisibleNumber) {
        Set<Kind> kinds = events.stream().map(TransactionEvent::kind).collect(Collectors.toSet());
        boolean visible = kinds.contains(Kind.READ);
        TransactionEvent first = events.getFirst();
        checkProperty(visible || !kinds.contains(Kind.COMMITTED), "lost commit", first);
        checkProperty(!visible || kinds.contains(Kind.COMMIT_REQUESTED), "aborted read", first);
        checkProperty(!visible || !kinds.contains(Kind.FENCED), "fencing", first);
        for (String reader : readers) {
            long recordCount = events.stream()
                    .filter(event -> event.reader().equals(reader))
                    .distinct()
                    .count();
            checkProperty(
                    !visible || recordCount == TransactionEvent.RECORD_COUNT,
                    "atomicity: reader=" + reader + " recordCount=" + recordCount,
                    first);
        }
        events.stream()
                .filter(event -> event.kind() == Kind.STABLE_OFFSET)
                .forEach(event -> checkProperty(
                        event.value() == lastVisibleNumber, "group offset: expected " + lastVisibleNumber, event));
        return visible;
    }

    private void checkProperty(boolean holds, String violation, TransactionEvent event) {
        if (!holds) {
            violations.add(violation + " at " + event);
        }
    }
}
