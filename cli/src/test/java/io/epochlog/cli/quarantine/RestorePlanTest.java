package io.epochlog.cli.quarantine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.operator.RestoreTarget;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.storage.record.TransactionBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The log is {@code 1:[0,3)}, followed by the forced epoch 5, whose gap ends at offset 1,000. */
final class RestorePlanTest {
    private static final long GAP_END = 1_000;
    private static final long PRODUCER_ID = 7;
    private static final int BASE_TIMESTAMP_POSITION = 27;

    private final List<ByteBuffer> log = new ArrayList<>();
    private List<EpochEntry> history = List.of(new EpochEntry(1, 0), new EpochEntry(5, 3));
    private final List<OffsetGap> laterGaps = new ArrayList<>();
    private boolean compacted;
    private long deletedOffset;
    private long logStartOffset;
    private int remainingAppendCount = Integer.MAX_VALUE;
    /** A producer writes the next of these just before each append. */
    private Iterator<String> concurrentValues = Collections.emptyIterator();

    /** Does not deduplicate, so that a plan which appends a batch twice fails the test. */
    private final RestoreTarget target = new RestoreTarget() {
        @Override
        public MemoryRecords fetchBatches(long offset) {
            return MemoryRecords.readableRecords(log.stream()
                    .filter(batch -> BatchHeader.getEndOffset(batch, 0) > offset)
                    .findFirst()
                    .orElseThrow());
        }

        @Override
        public OptionalLong appendBatch(MemoryRecords batch, long expectedOffset) {
            if (concurrentValues.hasNext()) {
                log.add(createBatch(5, Math.max(GAP_END, getLogEndOffset()), -1, -1, concurrentValues.next()));
            }
            long baseOffset = Math.max(GAP_END, getLogEndOffset());
            if (expectedOffset != ANY_OFFSET && expectedOffset != baseOffset) {
                return OptionalLong.empty();
            }
            ByteBuffer bytes = batch.buffer();
            BatchHeader.assignPosition(bytes, 0, baseOffset, 5);
            log.add(bytes);
            if (--remainingAppendCount == 0) {
                throw new CommandException("the response was lost");
            }
            return OptionalLong.of(baseOffset);
        }
    };

    record InMemoryFile(String name, List<ByteBuffer> batches) implements QuarantineFile {
        InMemoryFile(List<ByteBuffer> batches) {
            this("file", batches);
        }

        @Override
        public String getName() {
            return name;
        }

        @Override
        public String getLocation() {
            return "memory";
        }

        @Override
        public int visitBatches(Consumer<ByteBuffer> visitor) {
            batches.forEach(visitor);
            return 0;
        }
    }

    @Test
    void appendsOverlappingCopiesOnceAndInOrderAcrossInterruptedRuns() throws IOException {
        List<ByteBuffer> batches = List.of(
                createBatch(1, 2, 0, 2, "kept"),
                createBatch(1, 3, 0, 3, "a", "b"),
                createBatch(1, 5, 0, 5, "c"),
                createBatch(2, 6, 0, 6, "d"));
        QuarantineFile[] files = {new InMemoryFile(batches.subList(2, 4)), new InMemoryFile(batches.subList(0, 3))};
        assertThat(readQuarantine(files).listRanges())
                .containsExactly(
                        new PartitionQuarantine.RemovedRange(1, 3, 6), new PartitionQuarantine.RemovedRange(2, 6, 7));
        remainingAppendCount = 2;
        assertThatThrownBy(() -> restoreRecords(files)).hasMessage("the response was lost");

        assertThat(restoreRecords(files).countRecords(RestorePlan.Status.MISSING))
                .isEqualTo(1);
        assertThat(restoreRecords(files).countRecords(RestorePlan.Status.RESTORED))
                .isEqualTo(4);
        assertThat(listValues()).containsExactly("a", "b", "c", "d");
    }

    @Test
    void expiredRecordOfPrunedEpochIsNotRestored() throws IOException {
        history = List.of(new EpochEntry(5, 3));

        restoreRecords(createFile(createBatch(1, 2, 0, 2, "expired"), createBatch(1, 3, 0, 3, "removed")));

        assertThat(listValues()).containsExactly("removed");
    }

    @Test
    void listsRecordsOfPrunedEpochOutsideTheGapAsUndecidable() {
        history = List.of(new EpochEntry(5, 3));
        PartitionQuarantine quarantine = readQuarantine(createFile(
                createBatch(1, 1, 0, 1, "a"), createBatch(1, 2, 0, 2, "b"), createBatch(1, 3, 0, 3, "removed")));
        var entry = new QuarantineListCommand.UndecidableEntry("events", 0, quarantine.getPrunedRanges());

        assertThat(new QuarantineListCommand.Report(List.of(), List.of(entry), List.of()).formatText())
                .containsOnlyOnce("undecidable:")
                .contains("undecidable: [1,3)")
                .doesNotContain("No records were removed");
    }

    @Test
    void skipsRecordsThatTheirProducerSentAgain() throws IOException {
        log.add(createBatch(5, GAP_END, 0, 3, "unchanged"));
        log.add(createBatch(5, GAP_END + 1, 1, 0, "equal"));

        RestorePlan plan = restoreRecords(
                createFile(createBatch(1, 3, 0, 3, "unchanged"), createBatch(1, 4, 0, 4, "equal", "lost", "equal")));

        assertThat(plan.countRecords(RestorePlan.Status.RETRIED)).isEqualTo(2);
        assertThat(listValues()).containsExactly("unchanged", "equal", "equal", "lost");
    }

    @Test
    void restoresOneOfTwoRemovedAttempts() throws IOException {
        QuarantineFile firstAttempt = createFile(createBatch(1, 4, 0, 3, "a"));
        QuarantineFile secondAttempt = createFile(createBatch(2, 3, 0, 3, "a"));

        restoreRecords(firstAttempt, secondAttempt);
        restoreRecords(firstAttempt);

        assertThat(listValues()).containsExactly("a");
    }

    @Test
    void rebatchedRetryIsNotRestoredAfterItsOriginal() throws IOException {
        QuarantineFile original = createFile(createBatch(1, 3, 0, 3, "a"));
        restoreRecords(original);
        restoreRecords(original, createFile(createBatch(2, 3, 0, 3, "a", "b")));
        assertThat(listValues()).containsExactly("a", "b");
    }

    @Test
    void needsConsentIfAnEqualRecordWasRestoredFromAnUnavailableFile() throws IOException {
        restoreRecords(createFile(createBatch(1, 3, 0, 3, "a")));
        RestorePlan plan = restoreRecords(createFile(createBatch(2, 3, 0, 3, "a", "b")));
        assertThat(plan.countRecords(RestorePlan.Status.UNCERTAIN)).isEqualTo(1);
        assertThat(listValues()).containsExactly("a", "b");
    }

    @Test
    void recordThatAnInterruptedRunOmittedIsRestoredFromItsRetry() throws IOException {
        QuarantineFile[] files = {
            createFile(createBatch(1, 3, 0, 3, "a", "b")), createFile(createBatch(2, 3, 1, 0, "b", "c"))
        };
        remainingAppendCount = 1;
        assertThatThrownBy(() -> restoreRecords(files)).hasMessage("the response was lost");
        restoreRecords(files);
        assertThat(listValues()).containsExactly("a", "b", "c");
    }

    @Test
    void copyWithADamagedEpochDoesNotHideTheIntactOne() throws IOException {
        QuarantineFile[] files = {
            createFile(createBatch(1, 3, 0, 3, "a")), createFile(createBatch(1 + 256, 3, 0, 3, "a"))
        };
        restoreRecords(files);
        assertThat(listValues()).containsExactly("a");
        assertThat(readQuarantine(files).getProblems())
                .singleElement()
                .asString()
                .contains("damaged position");
    }

    @Test
    void keepsTheOrderIfASecondElectionRemovesRestoredRecords() throws IOException {
        QuarantineFile original = createFile(createBatch(1, 3, 0, 3, "a"), createBatch(1, 4, 0, 4, "b"));
        remainingAppendCount = 1;
        assertThatThrownBy(() -> restoreRecords(original)).hasMessage("the response was lost");
        QuarantineFile restored = createFile(log.removeLast());
        history = List.of(new EpochEntry(1, 0), new EpochEntry(7, 3));
        laterGaps.add(new OffsetGap(7, 3, 2 * GAP_END, 0));

        restoreRecords(original, restored);
        assertThat(listValues()).containsExactly("a", "b");
    }

    /** The last header key is not UTF-8, and the timestamps are negative. */
    @ParameterizedTest(name = "deletedCount={0}")
    @ValueSource(ints = {0, 1})
    void restoresRecordsThatKafkasBuilderCannotEncode(int deletedCount) throws IOException {
        ByteBuffer batch = MemoryRecords.withIdempotentRecords(
                        3,
                        Compression.NONE,
                        PRODUCER_ID,
                        (short) 0,
                        3,
                        1,
                        new SimpleRecord(0, Utils.utf8("a")),
                        new SimpleRecord(0, null, Utils.utf8("b"), new Header[] {new RecordHeader("k", null)}))
                .buffer();
        batch.put(batch.limit() - 2, (byte) 0xF1).putLong(BASE_TIMESTAMP_POSITION, -5);
        deletedOffset = 3 + deletedCount;

        restoreRecords(createFile(batch));
        assertThat(listValues()).hasSize(2 - deletedCount).endsWith("b");
        assertThat(log.getLast().get(log.getLast().limit() - 2)).isEqualTo((byte) 0xF1);
        assertThat(RemovedBatch.decodeBatch(log.getLast())).allMatch(record -> record.timestamp() == -5);
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void restoresPartOfACompressedBatch(CompressionType type) throws IOException {
        deletedOffset = 4;
        restoreRecords(createFile(MemoryRecords.withIdempotentRecords(
                        3,
                        Compression.of(type).build(),
                        PRODUCER_ID,
                        (short) 0,
                        3,
                        1,
                        new SimpleRecord(10, Utils.utf8("a")),
                        new SimpleRecord(500, Utils.utf8("b")),
                        new SimpleRecord(7, Utils.utf8("c")))
                .buffer()));

        RecordBatch batch = RemovedBatch.decodeBatch(log.getLast());
        batch.ensureValid();
        assertThat(listValues()).containsExactly("b", "c");
        assertThat(batch)
                .map(record -> record.offset() + "@" + record.timestamp())
                .containsExactly("1000@500", "1001@7");
    }

    @ParameterizedTest(name = "endOffset={0}")
    @ValueSource(longs = {3, 4})
    void reportsReplicaThatStillHoldsRemovedRecords(long endOffset) {
        PartitionQuarantine quarantine = readQuarantine();
        quarantine.checkTruncation(
                2,
                new ReplicaState(
                        quarantine.getLeaderLog().partitionId(),
                        List.of(new EpochEntry(1, 0)),
                        0,
                        3,
                        endOffset,
                        new LogPosition(1, endOffset),
                        0),
                5);
        assertThat(quarantine.getProblems()).hasSize(endOffset > 3 ? 1 : 0);
    }

    /** Release 0.1.0 forgot at a forced election that offset 3 had been deleted, and left no gap. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void neverRestoresRecordsThatWereDeletedBeforeAnElectionWithoutAGap() throws IOException {
        QuarantineFile file = createFile(createBatch(1, 3, 0, 3, "deleted", "removed"));
        PartitionQuarantine quarantine =
                new PartitionQuarantine(readQuarantine().getLeaderLog(), OffsetGaps.NONE, List.of(file));
        new RestorePlan(quarantine, target, compacted, true).appendMissingRecords();
        assertThat(listValues()).doesNotContain("deleted");
    }

    @Test
    void copyWithAPlausibleButDamagedEpochDoesNotChangeTheOrder() throws IOException {
        restoreRecords(Stream.of(2, 3)
                .map(epoch -> createFile(
                        createBatch(2, 3, 0, 3, "a"), createBatch(epoch, 4, 0, 4, "b"), createBatch(2, 5, 0, 5, "c")))
                .toArray(QuarantineFile[]::new));
        assertThat(listValues()).containsExactly("a", "b", "c");
    }

    @Test
    void partOfABatchIsNoLargerThanTheBatch() throws IOException {
        deletedOffset = 4;
        String text =
                new Random(1).ints(50_000, 0, 2).mapToObj(Integer::toString).collect(Collectors.joining(" "));
        ByteBuffer batch = MemoryRecords.withIdempotentRecords(
                        3,
                        Compression.gzip().level(9).build(),
                        PRODUCER_ID,
                        (short) 0,
                        3,
                        1,
                        new SimpleRecord(1, Utils.utf8("a record that was deleted")),
                        new SimpleRecord(1, Utils.utf8(text)))
                .buffer();
        restoreRecords(createFile(batch));
        assertThat(log.getLast().limit()).isLessThanOrEqualTo(batch.limit());
    }

    @Test
    void keepsEqualRecordsThatAreNotRetries() throws IOException {
        restoreRecords(createFile(
                createBatch(1, 3, 0, 3, "a"),
                createBatch(1, 4, 0, 4, "a"),
                createBatch(1, 5, -1, -1, "b"),
                createBatch(1, 6, -1, -1, "b")));

        assertThat(listValues()).containsExactly("a", "a", "b", "b");
    }

    @Test
    void neverRestoresDeletedRecords() throws IOException {
        deletedOffset = 5;

        RestorePlan plan = restoreRecords(createFile(createBatch(1, 3, 0, 3, "a"), createBatch(1, 4, 0, 4, "b", "c")));

        assertThat(plan.countRecords(RestorePlan.Status.DELETED)).isEqualTo(2);
        assertThat(listValues()).containsExactly("c");
    }

    @Test
    void needsConsentForUndeletedStartOfBatchThatWasRestoredInPart() throws IOException {
        QuarantineFile file = createFile(createBatch(1, 3, 0, 3, "a", "b", "c"));
        deletedOffset = 4;
        restoreRecords(file);
        deletedOffset = 0;

        assertThat(restoreRecords(file).countRecords(RestorePlan.Status.UNCERTAIN))
                .isEqualTo(1);
        new RestorePlan(readQuarantine(file), target, compacted, true).appendMissingRecords();
        assertThat(listValues()).containsExactly("b", "c", "a");
        assertThat(RemovedBatch.decodeBatch(log.getLast()).baseSequence()).isEqualTo(2);
        assertThat(restoreRecords(file).countRecords(RestorePlan.Status.RESTORED))
                .isEqualTo(3);
    }

    @Test
    void needsConsentOnceRetentionMayHaveDeletedSecondCopy() throws IOException {
        log.add(createBatch(5, GAP_END, 1, 0, "expired"));
        logStartOffset = GAP_END + 1;
        QuarantineFile file = createFile(createBatch(1, 3, 0, 3, "a"));

        assertThat(restoreRecords(file).countRecords(RestorePlan.Status.UNCERTAIN))
                .isEqualTo(1);
        assertThat(listValues()).containsExactly("expired");
        new RestorePlan(readQuarantine(file), target, compacted, true).appendMissingRecords();
        assertThat(listValues()).containsExactly("expired", "a");
    }

    /** The tail of epoch 0 diverged at offset 0, so the retry of "d" can be anywhere in the deleted {@code 1:[0,3)}. */
    @Test
    void needsConsentIfRetryMayHaveBeenDeletedBeforeTheGap() throws IOException {
        logStartOffset = 3;
        RestorePlan plan =
                restoreRecords(createFile(createBatch(0, 0, 0, 0, "a", "b", "c"), createBatch(0, 3, 0, 3, "d")));
        assertThat(listValues()).isEmpty();
        assertThat(plan.countRecords(RestorePlan.Status.UNCERTAIN)).isEqualTo(4);
    }

    @Test
    void findsRetryBeforeTheGapWhenTheFileLacksTheStartOfItsTail() throws IOException {
        log.add(createBatch(1, 0, 0, 0, "a", "b", "c"));
        RestorePlan plan = restoreRecords(createFile(createBatch(0, 3, 0, 0, "a", "b", "c")));
        assertThat(listValues()).containsExactly("a", "b", "c");
        assertThat(plan.countRecords(RestorePlan.Status.RETRIED)).isEqualTo(3);
    }

    @Test
    void reportsBatchOfTheLogWhoseOffsetIsDamaged() {
        PartitionQuarantine quarantine = readQuarantine(createFile(
                createBatch(1, 0, 0, 0, "a"), createBatch(1, 1 + 64, 0, 1, "b"), createBatch(1, 2, 0, 2, "c")));

        assertThat(quarantine.listRanges()).isEmpty();
        assertThat(quarantine.getProblems()).singleElement().asString().contains("damaged position");
    }

    @Test
    void restoresOnlyRecordsOfCommittedTransactions() throws IOException {
        List<ByteBuffer> batches = List.of(
                createTransactionalBatch(3, 0, "charge"),
                createMarker(4, true),
                createTransactionalBatch(5, 1, "aborted"),
                createMarker(6, false),
                createTransactionalBatch(7, 2, "charge"),
                createMarker(8, true),
                createTransactionalBatch(9, 3, "open"));

        RestorePlan plan = new RestorePlan(
                readQuarantine(new InMemoryFile(batches.subList(0, 5)), new InMemoryFile(batches)),
                target,
                compacted,
                true);
        plan.appendMissingRecords();

        assertThat(listValues()).containsExactly("charge", "charge");
        assertThat(plan.countRecords(RestorePlan.Status.UNCOMMITTED)).isEqualTo(2);
    }

    @Test
    void needsConsentIfOnlyTheLogHasTheCommitMarker() throws IOException {
        log.add(createMarker(GAP_END, true));
        QuarantineFile file = createFile(createTransactionalBatch(3, 0, "credit"));

        assertThat(restoreRecords(file).countRecords(RestorePlan.Status.UNCERTAIN))
                .isEqualTo(1);
        new RestorePlan(readQuarantine(file), target, compacted, true).appendMissingRecords();
        assertThat(listValues()).containsOnlyOnce("credit");
        assertThat(restoreRecords(file).countRecords(RestorePlan.Status.RESTORED))
                .isEqualTo(1);
    }

    @Test
    void commitOfNextTransactionDoesNotRestoreAbortedOne() {
        log.addAll(List.of(
                createMarker(GAP_END, false),
                createTransactionalBatch(GAP_END + 1, 0, "next"),
                createMarker(GAP_END + 2, true)));

        RestorePlan plan = new RestorePlan(
                readQuarantine(createFile(createTransactionalBatch(3, 0, "aborted"))), target, compacted, true);

        assertThat(plan.countRecords(RestorePlan.Status.UNCOMMITTED)).isEqualTo(1);
        assertThat(plan.getProblems()).isEmpty();
    }

    @Test
    void reportsTransactionWithoutMarkerInItsProducerEpoch() {
        log.add(createMarker(GAP_END, true));

        RestorePlan plan = new RestorePlan(
                readQuarantine(createFile(createTransactionalBatch(3, 1, "open"))), target, compacted, true);

        assertThat(plan.countRecords(RestorePlan.Status.UNCOMMITTED)).isEqualTo(1);
        assertThat(plan.getProblems()).singleElement().asString().contains("producerId=7 have no marker");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordThatWouldSupersedeRestoredNewerValueIsUncertain(boolean isFirstFileAvailable) throws IOException {
        compacted = true;
        QuarantineFile newerFile = createFile(createBatch(1, 4, 0, 5, "a=2"));
        QuarantineFile olderFile = createFile(createBatch(1, 3, 0, 3, "a=1"));
        restoreRecords(newerFile);

        RestorePlan plan = isFirstFileAvailable ? restoreRecords(newerFile, olderFile) : restoreRecords(olderFile);

        assertThat(listValues()).containsExactly("a=2");
        assertThat(plan.countRecords(RestorePlan.Status.UNCERTAIN)).isEqualTo(1);
    }

    @Test
    void interruptedRestoreContinuesWithNewerValueOfRestoredKey() throws IOException {
        compacted = true;
        QuarantineFile file = createFile(createBatch(1, 3, 0, 3, "a=1"), createBatch(1, 4, 0, 4, "a=2"));
        remainingAppendCount = 1;
        assertThatThrownBy(() -> restoreRecords(file)).hasMessage("the response was lost");

        restoreRecords(file);
        assertThat(listValues()).containsExactly("a=1", "a=2");
    }

    @Test
    void commitMarkerAfterMissingBatchRestoresNothingBeforeIt() throws IOException {
        restoreRecords(createFile(
                createTransactionalBatch(3, 0, "aborted"),
                createTransactionalBatch(4, 0, "aborted too"),
                createTransactionalBatch(6, 0, "charge"),
                createMarker(7, true)));

        assertThat(listValues()).containsExactly("charge");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordWhoseRetryMayBeCompactedIsUncertain(boolean isRetryInsideBatch) throws IOException {
        log.add(
                isRetryInsideBatch
                        ? removeRecord(createBatch(5, GAP_END, 0, 3, "a", "b"), "b")
                        : createBatch(5, GAP_END + 1, 0, 5, "c"));

        RestorePlan plan = restoreRecords(createFile(createBatch(1, 3, 0, 4, "b")));

        assertThat(listValues()).doesNotContain("b");
        assertThat(plan.countRecords(RestorePlan.Status.UNCERTAIN)).isEqualTo(1);
    }

    @Test
    void recordThatWouldSupersedeNewerValueIsUncertain() throws IOException {
        compacted = true;
        log.add(createBatch(5, GAP_END, 0, 5, "a=2"));

        RestorePlan plan = restoreRecords(createFile(createBatch(1, 3, 0, 3, "a=1", "b=1")));

        assertThat(listValues()).containsExactly("a=2", "b=1");
        assertThat(plan.countRecords(RestorePlan.Status.UNCERTAIN)).isEqualTo(1);
    }

    @Test
    void uncertainRecordOfPartlyRestoredBatchIsRestoredWithConsent() throws IOException {
        compacted = true;
        log.add(createBatch(5, GAP_END, 0, 9, "b=2"));
        QuarantineFile file = createFile(createBatch(1, 3, 0, 3, "a=1", "b=1", "c=1"));
        restoreRecords(file);
        assertThat(restoreRecords(file).countRecords(RestorePlan.Status.UNCERTAIN))
                .isOne();

        new RestorePlan(readQuarantine(file), target, compacted, true).appendMissingRecords();
        restoreRecords(file);
        assertThat(listValues()).containsExactly("b=2", "a=1", "c=1", "b=1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"aborted", "committed", "open"})
    void onlyAbortedRecordIsNoNewerValue(String outcome) throws IOException {
        compacted = true;
        log.add(createTransactionalBatch(GAP_END, 0, "a=2"));
        if (!outcome.equals("open")) {
            log.add(createMarker(GAP_END + 1, outcome.equals("committed")));
        }
        restoreRecords(createFile(createBatch(1, 3, -1, -1, "a=1")));
        assertThat(listValues().contains("a=1")).isEqualTo(outcome.equals("aborted"));
    }

    @Test
    void recordBetweenTwoElectionsIsOlderThanThoseThatTheSecondRemoved() throws IOException {
        compacted = true;
        log.add(createBatch(5, GAP_END, -1, -1, "b=1"));
        history = List.of(new EpochEntry(1, 0), new EpochEntry(5, 3), new EpochEntry(7, GAP_END + 1));
        laterGaps.add(new OffsetGap(7, GAP_END + 1, 2 * GAP_END, 0));
        PartitionQuarantine quarantine = readQuarantine(
                createFile(createBatch(1, 3, -1, -1, "b=0")), createFile(createBatch(5, GAP_END + 1, -1, -1, "b=2")));
        RestorePlan plan = new RestorePlan(quarantine, target, compacted, false);
        assertThat(plan.countRecords(RestorePlan.Status.MISSING)).isOne();
        assertThat(plan.countRecords(RestorePlan.Status.UNCERTAIN)).isOne();
    }

    @Test
    void recordWhoseKeyIsWrittenDuringTheRestoreIsUncertain() throws IOException {
        compacted = true;
        concurrentValues = List.of("a=2", "c=2").iterator();

        RestorePlan plan = restoreRecords(createFile(
                createBatch(1, 3, 0, 3, "a=1", "b=1"), createBatch(1, 5, 0, 5, "c=1"), createBatch(1, 6, 0, 6, "d=1")));

        assertThat(listValues()).containsExactly("a=2", "c=2", "b=1", "d=1");
        assertThat(plan.countRecords(RestorePlan.Status.UNCERTAIN)).isEqualTo(2);
        assertThat(plan.countRecords(RestorePlan.Status.MISSING)).isEqualTo(2);
    }

    @Test
    void failsIfProducersOfCompactedTopicNeverPause() {
        compacted = true;
        concurrentValues = Stream.generate(() -> "z=2").iterator();

        assertThatThrownBy(() -> restoreRecords(createFile(createBatch(1, 3, 0, 3, "a=1"))))
                .hasMessageContaining("pause them");
        assertThat(listValues()).doesNotContain("a=1");
    }

    @Test
    void restoresRemainingRecordsOfCompactedBatch() throws IOException {
        deletedOffset = 4;
        ByteBuffer partialBatch = RetryEvidence.toRetriableBatch(
                removeRecord(createBatch(1, 3, 0, 3, "a", "b", "c"), "a"), ByteBuffer.allocate(16));

        restoreRecords(createFile(partialBatch, createBatch(1, 6, 0, 6, "d")));

        assertThat(listValues()).containsExactly("b", "c", "d");
        assertThat(RemovedBatch.decodeBatch(log.getFirst()))
                .extracting(record -> record.offset() - GAP_END)
                .containsExactly(0L, 1L);
    }

    private static ByteBuffer removeRecord(ByteBuffer batch, String value) {
        RecordBatch source = RemovedBatch.decodeBatch(batch);
        MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(batch.limit()),
                Compression.NONE,
                source.baseOffset(),
                source.producerId(),
                source.producerEpoch(),
                source.baseSequence(),
                false);
        source.forEach(record -> {
            if (!Utils.utf8(record.value()).equals(value)) {
                builder.append(record);
            }
        });
        builder.overrideLastOffset(source.lastOffset());
        ByteBuffer result = builder.build().buffer();
        BatchHeader.assignPosition(result, 0, source.baseOffset(), source.partitionLeaderEpoch());
        return result;
    }

    private ByteBuffer createTransactionalBatch(long offset, int producerEpoch, String value) {
        return MemoryRecords.withTransactionalRecords(
                        offset, Compression.NONE, PRODUCER_ID, (short) producerEpoch, 0, 1, createRecord(value))
                .buffer();
    }

    private static ByteBuffer createMarker(long offset, boolean committed) {
        ByteBuffer marker = TransactionBatches.createMarker(PRODUCER_ID, 0, committed, 1);
        BatchHeader.assignPosition(marker, 0, offset, 1);
        return marker;
    }

    @CanIgnoreReturnValue
    private RestorePlan restoreRecords(QuarantineFile... files) throws IOException {
        RestorePlan plan = new RestorePlan(readQuarantine(files), target, compacted, false);
        plan.appendMissingRecords();
        return plan;
    }

    private PartitionQuarantine readQuarantine(QuarantineFile... files) {
        long endOffset = getLogEndOffset();
        return new PartitionQuarantine(
                new ReplicaState(
                        new PartitionId(new UUID(1, 1), 0),
                        history,
                        logStartOffset,
                        endOffset,
                        endOffset,
                        new LogPosition(5, endOffset),
                        0),
                new OffsetGaps(Stream.concat(Stream.of(new OffsetGap(5, 3, GAP_END, deletedOffset)), laterGaps.stream())
                        .toList()),
                List.of(files));
    }

    private long getLogEndOffset() {
        return log.isEmpty() ? 3 : BatchHeader.getEndOffset(log.getLast(), 0);
    }

    private List<String> listValues() {
        List<String> values = new ArrayList<>();
        log.forEach(batch -> RemovedBatch.decodeBatch(batch).forEach(record -> values.add(Utils.utf8(record.value()))));
        return values;
    }

    private static QuarantineFile createFile(ByteBuffer... batches) {
        return new InMemoryFile(List.of(batches));
    }

    /** On a compacted topic, the first character of a value is its key. */
    private SimpleRecord createRecord(String value) {
        return new SimpleRecord(1, compacted ? Utils.utf8(value.substring(0, 1)) : null, Utils.utf8(value));
    }

    /** A {@code producerEpoch} of -1 gives a batch without a producer ID. */
    private ByteBuffer createBatch(
            int leaderEpoch, long baseOffset, int producerEpoch, int firstSequence, String... values) {
        SimpleRecord[] records = Stream.of(values).map(this::createRecord).toArray(SimpleRecord[]::new);
        return MemoryRecords.withIdempotentRecords(
                        baseOffset,
                        Compression.NONE,
                        producerEpoch < 0 ? -1 : PRODUCER_ID,
                        (short) producerEpoch,
                        firstSequence,
                        leaderEpoch,
                        records)
                .buffer();
    }
}
