package io.epochlog.storage.checkpoint;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.snapshot.ProducerMergeCursor;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerRunPolicy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Merges the large runs of producer snapshots, one merge at a time and outside checkpoints, which a merge of gigabytes
 * would delay until appends stall. The next checkpoint adopts the result. Confined to the state thread.
 */
public final class ProducerMerger {
    private final StoreContext context;
    private final StoreJournal journal;
    private final ProducerFiles producerFiles;
    private final DiskSpaceMonitor diskSpace;
    private final SequencedSet<LogState> candidates = new LinkedHashSet<>();
    private boolean running;

    public ProducerMerger(
            StoreContext context, StoreJournal journal, ProducerFiles producerFiles, DiskSpaceMonitor diskSpace) {
        this.context = context;
        this.journal = journal;
        this.producerFiles = producerFiles;
        this.diskSpace = diskSpace;
    }

    /** Call after a checkpoint of {@code log}. */
    public void reviewLog(LogState log) {
        StoredLog storedLog = log.getStoredLog();
        if (storedLog.startProducers().runs().size() > 1
                || storedLog.recentProducers().runs().size() > 1) {
            candidates.add(log);
            startNextMerge();
        }
    }

    private void startNextMerge() {
        ProducerRunPolicy policy =
                new ProducerRunPolicy(context.settings(), journal.getState().getFeatureVersion());
        while (!running && !candidates.isEmpty()) {
            LogState log = candidates.removeFirst();
            StoredLog storedLog = log.applyProducerMerges();
            List<ProducerRun> startInputs =
                    policy.selectMergeInputs(storedLog.startProducers().runs());
            List<ProducerRun> recentInputs =
                    policy.selectMergeInputs(storedLog.recentProducers().runs());
            List<ProducerRun> inputs = startInputs.size() > recentInputs.size() ? startInputs : recentInputs;
            if (!inputs.isEmpty() && !log.isDeleted() && !diskSpace.isDiskFull()) {
                mergeRuns(log, inputs);
            }
        }
    }

    private void mergeRuns(LogState log, List<ProducerRun> inputs) {
        running = true;
        PartitionId partitionId = log.getPartitionId();
        long generation = log.getGeneration();
        producerFiles.writeInBackground(
                partitionId,
                (reader, writer) -> writer.writeRun(
                        new ProducerMergeCursor(reader.getDisk(), partitionId, inputs, List.of()),
                        inputs.getLast().offset(),
                        0),
                merged -> merged,
                merged -> {
                    if (!log.isDeleted()) {
                        log.addProducerMerge(inputs, merged);
                        journal.getState().markDirty(log);
                        candidates.add(log);
                    }
                    producerFiles.deleteFileIfUnused(partitionId, merged);
                    endMerge();
                },
                damage -> {
                    if (damage != null && generation == log.getGeneration()) {
                        journal.reportDamage(log, damage);
                    }
                    endMerge();
                });
    }

    private void endMerge() {
        running = false;
        startNextMerge();
    }
}
