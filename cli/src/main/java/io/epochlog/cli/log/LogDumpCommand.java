package io.epochlog.cli.log;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.common.TopicQueries;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.server.disk.FileDisk;
import io.epochlog.storage.StoreInspector;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.quarantine.QuarantineReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Prints a stopped broker's logs as recovery would find them. Holds the directory's lock and changes no data. */
@Command(
        name = "dump",
        description = {
            "Read the files of a stopped broker.",
            "Without a selection, list its logs and their epoch histories."
        })
public final class LogDumpCommand implements Callable<Integer> {
    private static final int UUID_TEXT_LENGTH = 36;

    @Command(
            name = "log",
            description = "Inspect a broker's files.",
            synopsisSubcommandLabel = "COMMAND",
            subcommands = LogDumpCommand.class)
    public static final class LogCommand {}

    static final class Selection {
        @Option(
                names = "--partition",
                paramLabel = "TOPIC_ID-INDEX",
                description = "Print the batches of this log. 'topic describe' shows the topic ID.")
        @Nullable
        String partition;

        @Option(names = "--wal", description = "Print the write-ahead log's entries after the last checkpoint.")
        boolean isWal;

        @Option(
                names = "--quarantine",
                paramLabel = "FILE",
                description =
                        "Print the intact batches of this quarantined file of any kind, also while its broker runs.")
        @Nullable
        Path quarantineFile;
    }

    record LogEntry(
            String partition,
            long logStartOffset,
            long highWatermark,
            long logEndOffset,
            long sizeBytes,
            List<EpochEntry> history) {}

    record StoreSummary(
            int nodeId,
            List<LogEntry> logs,
            boolean allPartitionsDamaged,
            List<String> damagedPartitions,
            List<String> quarantineFiles) {
        String formatText() {
            Table table =
                    new Table("PARTITION", "START-OFFSET", "HIGH-WATERMARK", "END-OFFSET", "BYTES", "EPOCH@OFFSET");
            logs.forEach(log -> table.addRow(
                    log.partition(),
                    log.logStartOffset(),
                    log.highWatermark(),
                    log.logEndOffset(),
                    log.sizeBytes(),
                    log.history().stream()
                            .map(entry -> entry.epoch() + "@" + entry.startOffset())
                            .toList()));
            return "Broker: %d%nDamaged partitions: %s%nQuarantine files: %s%n%n%s"
                    .formatted(
                            nodeId,
                            allPartitionsDamaged ? "all" : Table.formatCell(damagedPartitions),
                            Table.formatCell(quarantineFiles),
                            table);
        }
    }

    record WalEntry(String type, @Nullable String partition, String details) {}

    @Mixin
    OutputOptions output;

    @Option(
            names = "--data-directory",
            paramLabel = "DIR",
            description =
                    "The broker's own data directory, such as epochlog-data/data/node-0. Required except with --quarantine.")
    @Nullable
    Path directory;

    @Spec
    CommandSpec command;

    @ArgGroup
    Selection selection = new Selection();

    @Option(
            names = "--offset",
            paramLabel = "OFFSET",
            description = "With --partition: start at the batch that contains OFFSET.")
    long startOffset;

    @Option(names = "--max-batches", paramLabel = "COUNT", description = "Stop after COUNT batches.")
    long maxBatchCount = Long.MAX_VALUE;

    @Option(names = "--records", description = "Also print the records of each batch.")
    boolean includesRecords;

    private long batchCount;

    @Override
    public Integer call() throws IOException {
        Path quarantineFile = selection.quarantineFile;
        if (quarantineFile != null) {
            printQuarantineFile(quarantineFile);
        } else if (directory != null) {
            printStore(directory);
        } else {
            throw new ParameterException(command.commandLine(), "Missing required option: '--data-directory=DIR'");
        }
        return CommandLine.ExitCode.OK;
    }

    private void printQuarantineFile(Path path) throws IOException {
        try (DiskFile file = FileDisk.openReadOnly(path)) {
            QuarantineReader reader = new QuarantineReader(path.toString(), file.getSize(), file::read);
            QuarantineReader.Batch batch = reader.readBatch();
            if (batch == null) {
                command.commandLine().getErr().println(path + " holds no intact record batch");
            }
            while (batch != null && printBatch(batch.partitionId(), batch.bytes())) {
                batch = reader.readBatch();
            }
            List<Long> damagedPositions = reader.getDamagedPositions();
            if (!damagedPositions.isEmpty()) {
                throw new CommandException("skipped %d damaged or incomplete batches of %s, the first at position=%d"
                        .formatted(damagedPositions.size(), path, damagedPositions.getFirst()));
            }
        }
    }

    private void printStore(Path directory) throws IOException {
        if (StoreInspector.IDENTITY_PATHS.stream().map(directory::resolve).allMatch(Files::notExists)) {
            throw new CommandException(
                    directory + " is not a broker's data directory; in a local cluster, those are DIR/data/node-ID");
        }
        try (FileDisk disk = FileDisk.lockDirectoryForReading(directory)) {
            StoreInspector inspector = StoreInspector.open(disk);
            if (selection.partition != null) {
                inspector.visitBatches(
                        parsePartitionId(selection.partition), startOffset, batch -> printBatch(null, batch));

            } else if (selection.isWal) {
                inspector.visitWalEntries(this::printWalEntry);
            } else {
                printSummary(inspector);
            }
        }
    }

    private void printSummary(StoreInspector inspector) throws IOException {
        List<LogEntry> logs = inspector.listLogs().stream()
                .map(log -> new LogEntry(
                        log.partitionId().toString(),
                        log.logStartOffset(),
                        log.highWatermark(),
                        log.logEndOffset(),
                        log.sizeBytes(),
                        log.history()))
                .toList();
        List<String> damagedPartitions = inspector.getDiskReport().damagedPartitions().stream()
                .map(PartitionId::toString)
                .toList();
        StoreSummary summary = new StoreSummary(
                inspector.getNodeId(),
                logs,
                inspector.getDiskReport().allPartitionsDamaged(),
                damagedPartitions,
                inspector.listQuarantineFiles());
        output.print(summary, summary::formatText);
    }

    private void printWalEntry(StoreInspector.WalRecord record) {
        WalEntry entry = new WalEntry(
                record.type(),
                record.partitionId() == null ? null : record.partitionId().toString(),
                record.details());
        output.print(entry, () -> String.join(" ", entry.type(), Table.formatCell(entry.partition()), entry.details()));
    }

    /** Returns whether to continue, which a failed write also ends. {@code Main} reports that. */
    private boolean printBatch(@Nullable PartitionId partitionId, ByteBuffer bytes) {
        if (batchCount++ >= maxBatchCount) {
            return false;
        }
        DumpedBatch dumped = DumpedBatch.createFrom(partitionId, bytes, includesRecords);
        output.print(dumped, dumped::formatText);
        return !System.out.checkError();
    }

    /** Accepts the topic ID as a UUID, as in file names and broker logs, or in the base64 form of Kafka's tools. */
    static PartitionId parsePartitionId(String text) {
        int separatorIndex = text.lastIndexOf('-');
        try {
            String topicId = text.substring(0, Math.max(separatorIndex, 0));
            return new PartitionId(
                    topicId.length() == UUID_TEXT_LENGTH
                            ? UUID.fromString(topicId)
                            : TopicQueries.convertToUuid(Uuid.fromString(topicId)),
                    Integer.parseInt(text.substring(separatorIndex + 1)));
        } catch (IllegalArgumentException e) {
            throw new CommandException(
                    "--partition '" + text + "' is not TOPIC_ID-INDEX; a broker's files contain topic IDs, not names",
                    e);
        }
    }
}
