package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.metadata.security.QuotaEntity.Kind;
import io.epochlog.metadata.security.QuotaEntity.Selector;
import io.epochlog.metadata.security.QuotaType;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData.ComponentData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;

/** AlterClientQuotas and DescribeClientQuotas. Confined to the state thread. */
public final class QuotaHandler {

    private static final List<String> KEYS =
            Stream.of(QuotaType.values()).map(QuotaType::getKey).toList();

    private final BrokerContext context;

    public QuotaHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleAlterQuotas(Exchange exchange, AlterClientQuotasRequestData request) {
        context.refresher().refreshImage(_ -> {
            ChangeForwarder forwarder = new ChangeForwarder(exchange, 0);
            AlterClientQuotasResponseData response = new AlterClientQuotasResponseData();
            CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
            for (AlterClientQuotasRequestData.EntryData entry : request.entries()) {
                AlterClientQuotasResponseData.EntryData result =
                        new AlterClientQuotasResponseData.EntryData().setErrorMessage(null);
                entry.entity()
                        .forEach(part -> result.entity()
                                .add(new AlterClientQuotasResponseData.EntityData()
                                        .setEntityType(part.entityType())
                                        .setEntityName(part.entityName())));
                response.entries().add(result);
                try {
                    ControllerRequest change = parseChange(entry);
                    if (!request.validateOnly()) {
                        forwarder.forwardChange(
                                change,
                                barrier,
                                error -> result.setErrorCode(error.getCode()).setErrorMessage(error.message()));
                    }
                } catch (InvalidRequestException e) {
                    result.setErrorCode(Errors.INVALID_REQUEST.code()).setErrorMessage(e.getMessage());
                }
            }
            barrier.completePart();
        });
    }

    public void handleDescribeQuotas(Exchange exchange, DescribeClientQuotasRequestData request) {
        context.refresher().refreshImage(_ -> {
            DescribeClientQuotasResponseData response = new DescribeClientQuotasResponseData().setErrorMessage(null);
            try {
                checkEntityTypes(request.components().stream()
                        .map(ComponentData::entityType)
                        .toList());
                Predicate<Selector> userFilter = createFilter(request, ClientQuotaEntity.USER);
                Predicate<Selector> clientFilter = createFilter(request, ClientQuotaEntity.CLIENT_ID);
                context.getImage().getSecurity().getQuotas().forEach((entity, values) -> {
                    if (userFilter.test(entity.user()) && clientFilter.test(entity.clientId())) {
                        response.entries().add(describeEntity(entity, values));
                    }
                });
            } catch (InvalidRequestException e) {
                response.setErrorCode(Errors.INVALID_REQUEST.code())
                        .setErrorMessage(e.getMessage())
                        .setEntries(null);
            }
            exchange.sendResponse(response);
        });
    }

    private ControllerRequest parseChange(AlterClientQuotasRequestData.EntryData entry) {
        requireValid(
                context.getImage().getFeatureVersion() >= FeatureVersion.V4,
                "a quota needs featureVersion=4; run `epochlog cluster finalize-upgrade`");
        requireValid(!entry.entity().isEmpty(), "the entity is empty");
        checkEntityTypes(entry.entity().stream()
                .map(AlterClientQuotasRequestData.EntityData::entityType)
                .toList());
        Map<String, String> values = new TreeMap<>();
        List<String> removedKeys = new ArrayList<>();
        for (AlterClientQuotasRequestData.OpData operation : entry.ops()) {
            String key = operation.key();
            requireValid(KEYS.contains(key), "quota=%.100s is not one of %s".formatted(key, KEYS));
            requireValid(!values.containsKey(key) && !removedKeys.contains(key), "quota=" + key + " is named twice");
            if (operation.remove()) {
                removedKeys.add(key);
            } else {
                requireValid(
                        operation.value() > 0 && Double.isFinite(operation.value()),
                        key + "=" + operation.value() + " is not a positive number");
                values.put(key, Double.toString(operation.value()));
            }
        }
        return new ControllerRequest.AlterQuotas(
                new QuotaEntity(
                        parseSelector(entry, ClientQuotaEntity.USER),
                        parseSelector(entry, ClientQuotaEntity.CLIENT_ID)),
                values,
                removedKeys);
    }

    private static Selector parseSelector(AlterClientQuotasRequestData.EntryData entry, String type) {
        Selector selector = entry.entity().stream()
                .filter(part -> part.entityType().equals(type))
                .findFirst()
                .map(part -> Selector.selectName(part.entityName()))
                .orElse(Selector.ABSENT);
        requireValid(
                selector.kind() != Kind.NAMED
                        || (!selector.name().isEmpty() && selector.name().length() <= QuotaEntity.MAX_NAME_LENGTH),
                "the name of a " + type + " must have 1 to " + QuotaEntity.MAX_NAME_LENGTH + " characters");
        return selector;
    }

    private static void checkEntityTypes(List<String> types) {
        requireValid(
                Set.of(ClientQuotaEntity.USER, ClientQuotaEntity.CLIENT_ID).containsAll(types)
                        && Set.copyOf(types).size() == types.size(),
                "the entity types are user and client-id, each at most once");
    }

    private static Predicate<Selector> createFilter(DescribeClientQuotasRequestData request, String type) {
        for (ComponentData component : request.components()) {
            if (component.entityType().equals(type)) {
                return switch (component.matchType()) {
                    case DescribeClientQuotasRequest.MATCH_TYPE_EXACT -> Selector.selectName(component.match())::equals;
                    case DescribeClientQuotasRequest.MATCH_TYPE_DEFAULT -> Selector.DEFAULT::equals;
                    case DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED -> selector -> selector.kind() != Kind.ABSENT;
                    default -> throw new InvalidRequestException("matchType=" + component.matchType() + " is unknown");
                };
            }
        }
        return selector -> !request.strict() || selector.kind() == Kind.ABSENT;
    }

    private static DescribeClientQuotasResponseData.EntryData describeEntity(
            QuotaEntity entity, Map<String, String> values) {
        DescribeClientQuotasResponseData.EntryData entry = new DescribeClientQuotasResponseData.EntryData();
        new TreeMap<>(Map.of(ClientQuotaEntity.USER, entity.user(), ClientQuotaEntity.CLIENT_ID, entity.clientId()))
                .forEach((type, selector) -> {
                    if (selector.kind() != Kind.ABSENT) {
                        entry.entity()
                                .add(new DescribeClientQuotasResponseData.EntityData()
                                        .setEntityType(type)
                                        .setEntityName(selector.kind() == Kind.NAMED ? selector.name() : null));
                    }
                });
        values.forEach((key, value) -> entry.values()
                .add(new DescribeClientQuotasResponseData.ValueData()
                        .setKey(key)
                        .setValue(Double.parseDouble(value))));
        return entry;
    }

    private static void requireValid(boolean condition, String message) {
        if (!condition) {
            throw new InvalidRequestException(message);
        }
    }
}
