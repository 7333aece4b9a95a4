package io.epochlog.bench.client;

/** The topic and group names of a run. They contain the run ID, so a run touches other data only if told to. */
public record RunNames(String runId, String topicPrefix) {
    public RunNames(String runId) {
        this(runId, "bench-" + runId + "-");
    }

    public String getTopicName(int topicIndex) {
        return topicPrefix + topicIndex;
    }

    /** Returns a regular expression for all topics of a run that creates its own. */
    public String getTopicPattern() {
        return topicPrefix + "[0-9]+";
    }

    public String getGroupName(int groupIndex) {
        return "bench-" + runId + "-group-" + groupIndex;
    }

    /** The inverse of {@link #getTopicName}. */
    public static int parseTopicIndex(String topicName) {
        return Integer.parseInt(topicName, topicName.lastIndexOf('-') + 1, topicName.length(), 10);
    }
}
