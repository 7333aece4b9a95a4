package io.epochlog.controller.membership;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs committed ISR changes as one line per interval, since one broker can cause thousands. Confined to the state thread. */
final class IsrChangeLog {
    private static final Logger LOG = LoggerFactory.getLogger(IsrChangeLog.class);

    private final Map<Integer, Integer> removalsByBroker = new TreeMap<>();
    private final Map<Integer, Integer> removalsByLeader = new TreeMap<>();
    private final Map<Integer, Integer> additionsByBroker = new TreeMap<>();

    void recordChange(PartitionState before, List<BrokerIncarnation> isr) {
        for (BrokerIncarnation member : before.isr()) {
            if (!isr.contains(member)) {
                removalsByBroker.merge(member.brokerId(), 1, Integer::sum);
                removalsByLeader.merge(Objects.requireNonNull(before.leader()).brokerId(), 1, Integer::sum);
            }
        }
        for (BrokerIncarnation member : isr) {
            if (!before.isr().contains(member)) {
                additionsByBroker.merge(member.brokerId(), 1, Integer::sum);
            }
        }
    }

    void logSummary() {
        if (!removalsByBroker.isEmpty() || !additionsByBroker.isEmpty()) {
            LOG.info(
                    "ISR changes: removalsByBroker={}, removalsByLeader={}, additionsByBroker={}",
                    removalsByBroker.toString(),
                    removalsByLeader.toString(),
                    additionsByBroker.toString());
            removalsByBroker.clear();
            removalsByLeader.clear();
            additionsByBroker.clear();
        }
    }
}
