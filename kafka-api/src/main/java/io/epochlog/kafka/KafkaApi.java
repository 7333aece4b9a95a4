package io.epochlog.kafka;

import io.epochlog.groups.api.GroupService;
import io.epochlog.groups.api.TransactionService;
import io.epochlog.kafka.admin.AlterConfigsHandler;
import io.epochlog.kafka.admin.CreatePartitionsHandler;
import io.epochlog.kafka.admin.DeleteRecordsHandler;
import io.epochlog.kafka.admin.DescribeConfigsHandler;
import io.epochlog.kafka.admin.ElectLeadersHandler;
import io.epochlog.kafka.admin.LogDirsHandler;
import io.epochlog.kafka.admin.OpenTransactionHandler;
import io.epochlog.kafka.admin.OperatorHandler;
import io.epochlog.kafka.admin.QuotaHandler;
import io.epochlog.kafka.admin.ReassignmentHandler;
import io.epochlog.kafka.admin.TopicAdminHandler;
import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.client.RefreshLimiter;
import io.epochlog.kafka.common.ImageRefresher;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.common.RefusedDeletions;
import io.epochlog.kafka.common.TimerWheel;
import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.fetch.FetchHandler;
import io.epochlog.kafka.fetch.OffsetLookupHandler;
import io.epochlog.kafka.metadata.MetadataHandler;
import io.epochlog.kafka.produce.InitProducerIdHandler;
import io.epochlog.kafka.produce.ProduceHandler;
import io.epochlog.kafka.produce.ProducerIdOwnership;
import io.epochlog.kafka.security.AccessGate;
import io.epochlog.kafka.security.AccessRules;
import io.epochlog.kafka.security.AclHandler;
import io.epochlog.kafka.security.SaslHandler;
import io.epochlog.kafka.security.UserHandler;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.kafka.session.MemoryBudget;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.kafka.session.RequestLatencies;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.SessionRegistry;
import io.epochlog.kafka.session.ShardRouter;
import io.epochlog.kafka.session.SharedState;
import io.epochlog.kafka.session.StartMode;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.runtime.FailureGuard;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The Kafka protocol of one shard. Shard 0 accepts all connections and serves all APIs; the others serve those of the data path.
 * Requests are decoded and validated on network threads and handled on the state
 * thread, where this object is also created.
 */
public final class KafkaApi {
    private final BrokerContext context;
    private final SessionRegistry sessions;
    private final IdleSessions idleSessions;
    private final ApiRegistry apis;
    private final ProducerIdOwnership ownership;
    private final ProduceHandler produceHandler;
    private final FetchHandler fetchHandler;
    private final MetadataHandler metadataHandler;

    /** Creates shard 0. */
    public KafkaApi(
            NodeRuntime runtime,
            KafkaApiSettings settings,
            ControllerChannel controller,
            LocalReplicas replicas,
            LogStore store,
            GroupService groups,
            TransactionService transactions) {
        this(runtime, settings, controller, replicas, store, Optional.empty());
        registerSecurityApis();
        registerTransactionApis(transactions);
        registerAdminApis();
        registerClusterChangeApis();
        GroupHandler groupHandler = new GroupHandler(groups, context);
        for (ApiKeys apiKey : GroupService.API_KEYS) {
            apis.registerDecoder(
                    apiKey, apiKey == ApiKeys.OFFSET_COMMIT ? StartMode.PIPELINED : StartMode.SERIAL, groupHandler);
        }
        apis.registerOperatorDecoder(new OperatorHandler(context, groups));
    }

    /** Creates a further shard. */
    public KafkaApi(
            NodeRuntime runtime,
            KafkaApiSettings settings,
            ControllerChannel controller,
            LocalReplicas replicas,
            LogStore store,
            KafkaApi firstShard) {
        this(runtime, settings, controller, replicas, store, Optional.of(firstShard));
    }

    private KafkaApi(
            NodeRuntime runtime,
            KafkaApiSettings settings,
            ControllerChannel controller,
            LocalReplicas replicas,
            LogStore store,
            Optional<KafkaApi> firstShard) {
        SharedState shared =
                firstShard.map(api -> api.context.shards().getSharedState()).orElseGet(SharedState::new);
        FailureGuard failureGuard = new FailureGuard(runtime.loop(), runtime.metrics());
        context = new BrokerContext(
                runtime,
                settings,
                controller,
                store,
                new ImageRefresher(runtime.loop(), controller, failureGuard),
                new LeaderResolver(runtime.loop(), controller, replicas),
                replicas.getTransactionParticipants(),
                replicas.getRetentionChannel(),
                replicas.findRemoteStorage(),
                MemoryBudget.createBudget(settings, runtime.metrics()),
                new RefusalLog(runtime, shared),
                new RefusedDeletions(runtime.loop()),
                failureGuard,
                new RequestLatencies(runtime.metrics()),
                new TimerWheel(runtime.loop()),
                new ShardRouter(runtime, controller, shared));
        runtime.batchingDelay().setMaxDelayMs(settings.maxFetchPacingMs());
        sessions = new SessionRegistry(context, replicas);
        idleSessions = new IdleSessions(runtime, sessions);
        AccessRules rules = new AccessRules();
        apis = new ApiRegistry(
                settings, rules, settings.security().authenticationRequired() ? new AccessGate(context, rules) : null);

        ownership = new ProducerIdOwnership(context);
        produceHandler = new ProduceHandler(context, ownership);
        fetchHandler = new FetchHandler(context);
        metadataHandler = new MetadataHandler(context, sessions);
        sessions.setMovableState(produceHandler);
        registerDataApis();
        linkShards(new TreeMap<>(Map.of(runtime.shardIndex(), this)));
    }

    /** Call on each shard's thread before the first session, with all online shards by index. One shard alone needs no call. */
    public void linkShards(SortedMap<Integer, KafkaApi> shards) {
        context.shards()
                .linkShards(shards.values().stream()
                        .map(api -> new ShardRouter.Shard(api.context, api.sessions, api.apis))
                        .toList());
        produceHandler.linkShards(
                shards.values().stream().map(api -> api.produceHandler).toList());
        fetchHandler.linkShards(
                shards.values().stream().map(api -> api.fetchHandler).toList());
        metadataHandler.linkShards(
                shards.values().stream().map(api -> api.metadataHandler).toList());
    }

    /** Call only for shard 0. Safe to call on a network thread. */
    public ClientSession openSession(ClientConnection connection) {
        return new Session(context, sessions, apis, connection);
    }

    /** See {@link SessionRegistry#closeSessions}. */
    public int closeSessions(int maxCount) {
        return sessions.closeSessions(maxCount);
    }

    /** Closes the idle connection, of one of {@code principals} unless that is empty, that is least likely to be used again, and returns whether there was one. */
    public boolean evictIdleSession(List<String> principals) {
        try {
            return idleSessions.evictSession(principals);
        } catch (RuntimeException failure) {
            context.failureGuard().containUnlessStateIsAffected("close an idle connection", failure);
            return false;
        }
    }

    /** Returns for how long the oldest due response has waited. */
    public long getResponseWaitMs() {
        return sessions.getResponseWaitMs();
    }

    private void registerSecurityApis() {
        SaslHandler sasl = new SaslHandler(context);
        apis.registerHandler(
                ApiKeys.SASL_HANDSHAKE, StartMode.SERIAL, SaslHandshakeRequestData::new, sasl::handleHandshake);
        apis.registerHandler(
                ApiKeys.SASL_AUTHENTICATE,
                StartMode.SERIAL,
                SaslAuthenticateRequestData::new,
                sasl::handleAuthenticate);
        apis.registerRawTokenHandler(sasl::handleRawToken);
        AclHandler acls = new AclHandler(context);
        apis.registerHandler(ApiKeys.CREATE_ACLS, StartMode.SERIAL, CreateAclsRequestData::new, acls::handleCreateAcls);
        apis.registerHandler(
                ApiKeys.DESCRIBE_ACLS, StartMode.SERIAL, DescribeAclsRequestData::new, acls::handleDescribeAcls);
        apis.registerHandler(ApiKeys.DELETE_ACLS, StartMode.SERIAL, DeleteAclsRequestData::new, acls::handleDeleteAcls);
        UserHandler users = new UserHandler(context);
        apis.registerHandler(
                ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
                StartMode.SERIAL,
                AlterUserScramCredentialsRequestData::new,
                users::handleAlterUsers);
        apis.registerHandler(
                ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
                StartMode.SERIAL,
                DescribeUserScramCredentialsRequestData::new,
                users::handleDescribeUsers);
        QuotaHandler quotas = new QuotaHandler(context);
        apis.registerHandler(
                ApiKeys.DESCRIBE_CLIENT_QUOTAS,
                StartMode.SERIAL,
                DescribeClientQuotasRequestData::new,
                quotas::handleDescribeQuotas);
        apis.registerHandler(
                ApiKeys.ALTER_CLIENT_QUOTAS,
                StartMode.SERIAL,
                AlterClientQuotasRequestData::new,
                quotas::handleAlterQuotas);
    }

    private void registerDataApis() {
        apis.registerInPlaceHandler(ApiKeys.PRODUCE, StartMode.PIPELINED, produceHandler);
        apis.registerInPlaceHandler(ApiKeys.FETCH, StartMode.SERIAL, fetchHandler);
        apis.registerHandler(
                ApiKeys.METADATA, StartMode.SERIAL, MetadataRequestData::new, metadataHandler::handleMetadata);
        OffsetLookupHandler lookups = new OffsetLookupHandler(context);
        apis.registerHandler(
                ApiKeys.LIST_OFFSETS, StartMode.PIPELINED, LookupParser::parseListOffsets, lookups::handleListOffsets);
        apis.registerHandler(
                ApiKeys.OFFSET_FOR_LEADER_EPOCH,
                StartMode.PIPELINED,
                LookupParser::parseOffsetForLeaderEpoch,
                (exchange, request) -> {
                    limitRefreshes(exchange);
                    lookups.handleOffsetForLeaderEpoch(exchange, request);
                });
    }

    private void registerTransactionApis(TransactionService transactions) {
        TransactionHandler handler = new TransactionHandler(
                transactions, new InitProducerIdHandler(context, ownership), new OffsetCommitStalls(context));
        apis.registerDecoder(ApiKeys.INIT_PRODUCER_ID, StartMode.PIPELINED, handler);
        TransactionService.API_KEYS.forEach(apiKey -> apis.registerDecoder(apiKey, StartMode.SERIAL, handler));
        OpenTransactionHandler openTransactions = new OpenTransactionHandler(context, transactions);
        apis.registerHandler(
                ApiKeys.DESCRIBE_PRODUCERS,
                StartMode.SERIAL,
                DescribeProducersRequestData::new,
                openTransactions::handleDescribeProducers);
        apis.registerHandler(
                ApiKeys.WRITE_TXN_MARKERS,
                StartMode.SERIAL,
                WriteTxnMarkersRequestData::new,
                openTransactions::handleWriteMarkers);
    }

    private void limitRefreshes(Exchange validation) {
        if (!validation.getSession().getProfile().hasBehavior(ClientBehavior.COALESCES_METADATA_REQUESTS)) {
            RefreshLimiter limiter = validation.getSession().getConsumerState().getRefreshLimiter();
            validation.addResponseEditor(response -> limiter.limitErrors(
                    (OffsetForLeaderEpochResponseData) response,
                    context.getLoop().getMonotonicMs()));
        }
    }

    private void registerAdminApis() {
        apis.registerDecoder(ApiKeys.API_VERSIONS, StartMode.SERIAL, new ApiVersionsHandler(context, apis));

        apis.registerHandler(
                ApiKeys.DESCRIBE_CLUSTER,
                StartMode.SERIAL,
                DescribeClusterRequestData::new,
                metadataHandler::handleDescribeCluster);
        TopicAdminHandler topics = new TopicAdminHandler(context);
        apis.registerHandler(
                ApiKeys.CREATE_TOPICS, StartMode.SERIAL, CreateTopicsRequestData::new, topics::handleCreateTopics);
        apis.registerHandler(
                ApiKeys.DELETE_TOPICS, StartMode.SERIAL, DeleteTopicsRequestData::new, topics::handleDeleteTopics);
        apis.registerHandler(
                ApiKeys.DESCRIBE_CONFIGS,
                StartMode.SERIAL,
                DescribeConfigsRequestData::new,
                new DescribeConfigsHandler(context)::handleRequest);
        apis.registerHandler(
                ApiKeys.ELECT_LEADERS,
                StartMode.SERIAL,
                ElectLeadersRequestData::new,
                new ElectLeadersHandler(context)::handleRequest);
        LogDirsHandler logDirs = new LogDirsHandler(context);
        apis.registerHandler(
                ApiKeys.DESCRIBE_LOG_DIRS,
                StartMode.SERIAL,
                DescribeLogDirsRequestData::new,
                logDirs::handleDescribeRequest);
        apis.registerHandler(
                ApiKeys.ALTER_REPLICA_LOG_DIRS,
                StartMode.SERIAL,
                AlterReplicaLogDirsRequestData::new,
                logDirs::handleAlterRequest);
    }

    private void registerClusterChangeApis() {
        AlterConfigsHandler configs = new AlterConfigsHandler(context);
        apis.registerHandler(
                ApiKeys.ALTER_CONFIGS, StartMode.SERIAL, AlterConfigsRequestData::new, configs::handleAlterConfigs);
        apis.registerHandler(
                ApiKeys.INCREMENTAL_ALTER_CONFIGS,
                StartMode.SERIAL,
                IncrementalAlterConfigsRequestData::new,
                configs::handleIncrementalAlterConfigs);
        apis.registerHandler(
                ApiKeys.CREATE_PARTITIONS,
                StartMode.SERIAL,
                CreatePartitionsRequestData::new,
                new CreatePartitionsHandler(context)::handleRequest);
        apis.registerHandler(
                ApiKeys.DELETE_RECORDS,
                StartMode.SERIAL,
                DeleteRecordsRequestData::new,
                new DeleteRecordsHandler(context)::handleRequest);
        ReassignmentHandler reassignments = new ReassignmentHandler(context);
        apis.registerHandler(
                ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
                StartMode.SERIAL,
                AlterPartitionReassignmentsRequestData::new,
                reassignments::handleAlterRequest);
        apis.registerHandler(
                ApiKeys.LIST_PARTITION_REASSIGNMENTS,
                StartMode.SERIAL,
                ListPartitionReassignmentsRequestData::new,
                reassignments::handleListRequest);
    }
}
