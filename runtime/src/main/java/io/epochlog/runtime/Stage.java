package io.epochlog.runtime;

/** The stages of a produced batch on its leader. Replication and the sync run concurrently, within the commit. */
public enum Stage {
    READ("stage_read_seconds", "Time until a thread that has read client sockets polls them again."),
    APPEND("stage_append_seconds", "Time to append the batches of a Produce request in memory."),
    REPLICATE("stage_replicate_seconds", "Time from sending to a follower until it confirms its sync."),
    SYNC("stage_sync_seconds", "Time from the first entry of a WAL frame until the frame is durable."),
    COMMIT(
            "stage_commit_seconds",
            "Time from the arrival of a commit's oldest batch until all in-sync replicas hold it."),
    RESPOND("stage_respond_seconds", "Time from the result of a Produce request until its response is serialized.");

    private final String metricName;
    private final String help;

    Stage(String metricName, String help) {
        this.metricName = metricName;
        this.help = help;
    }

    public Metrics.Histogram createHistogram(Metrics metrics) {
        return metrics.createHistogram(metricName, help);
    }
}
