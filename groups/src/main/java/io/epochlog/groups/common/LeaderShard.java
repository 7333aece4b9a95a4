package io.epochlog.groups.common;

/** The broker and shard that lead a partition. The shards of one broker are adjacent in the order. */
public record LeaderShard(int brokerId, int shardIndex) implements Comparable<LeaderShard> {
    static final LeaderShard UNKNOWN = new LeaderShard(-1, 0);

    @Override
    public int compareTo(LeaderShard other) {
        return brokerId != other.brokerId
                ? Integer.compare(brokerId, other.brokerId)
                : Integer.compare(shardIndex, other.shardIndex);
    }
}
