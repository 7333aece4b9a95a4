package io.epochlog.bench.client;

/** The topic and group names of a run. They contain the run ID, so a run never touches other data. */
public record RunNames(String runId) {
    public String getTopicName(int topicIndex) {
        return "bench-" + runId + "-" + topicIndex;
    }

    public String getGroupName(int groupIndex) {
        return "bench-" + runId + "-group-" + groupIndex;
    }

    /** The inverse of {@link #getTopicName}. */
    public static int parseTopicIndex(String topicName) {
        return Integer.parseInt(topicName, topicName.lastIndexOf('-') + 1, topicName.length(), 10);
    }
}
