package io.epochlog.systemtests.compatibility;

import io.epochlog.systemtests.fixture.LogRecord;
import java.util.List;
import java.util.Map;

/**
 * What the clients of an archived cluster were told. Committed archives contain this record as JSON, so its components
 * cannot be renamed.
 *
 * @param records by topic, the acknowledged records from the log start
 * @param committedOffsets by group, then by partition of the topic {@code events}
 * @param sequencedEpochs the leader epoch of each record of the topic {@code sequenced}
 * @param producerId the producer of that topic, whose sequence numbers equal the offsets
 * @param featureVersion of the cluster; 0 in the archive of 0.1.0, which lacks this component
 */
record ExpectedContent(
        Map<String, List<LogRecord>> records,
        Map<String, Map<Integer, Long>> committedOffsets,
        List<Integer> sequencedEpochs,
        long producerId,
        int featureVersion) {}
