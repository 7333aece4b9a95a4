package io.epochlog.cli.operator;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.BrokerState;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.errors.ClusterAuthorizationException;

/** Asks the brokers for their load. */
public final class UsageQueries {
    private UsageQueries() {}

    /** Omits a broker that does not answer, and all of them if the caller may not describe the cluster. */
    public static Map<Integer, OperatorResponse.Usage> fetchUsages(ConnectionOptions connection) {
        try {
            return ClusterView.queryCluster(connection, cluster -> {
                Map<Integer, OperatorResponse.Usage> usages = new TreeMap<>();
                for (BrokerState broker : cluster.getBrokers()) {
                    if (cluster.askBroker(broker.identity().brokerId(), new OperatorRequest.DescribeUsage())
                            instanceof OperatorResponse.Usage usage) {
                        usages.put(broker.identity().brokerId(), usage);
                    }
                }
                return usages;
            });
        } catch (CommandException | ClusterAuthorizationException _) {
            return Map.of();
        }
    }
}
