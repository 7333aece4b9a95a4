package io.epochlog.kafka.security;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.security.Acl;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData.DeleteAclsFilter;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsMatchingAcl;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** CreateAcls, DescribeAcls and DeleteAcls. Confined to the state thread. */
public final class AclHandler {
    private static final int MAX_NAME_LENGTH = 512;
    private static final int MAX_ACLS_PER_CONTROLLER_REQUEST = 1_000;
    /** Filters times stored ACLs that one DeleteAcls request may compare on the state thread. */
    private static final long MAX_FILTER_COMPARISONS = 2_000_000;
    /** As {@code InetAddress.getHostAddress} prints them; any other form would silently match no client. */
    private static final Pattern HOST = Pattern.compile(
            "\\*|((25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)(\\.(?!$)|$)){4}|((0|[1-9a-f][0-9a-f]{0,3})(:(?!$)|$)){8}");

    private static final ApiError SECURITY_DISABLED = new ApiError(
            Errors.SECURITY_DISABLED, "ACLs need authentication; set client.sasl.mechanisms or client.tls.ca.file");

    private final BrokerContext context;

    public AclHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleCreateAcls(Exchange exchange, CreateAclsRequestData request) {
        CreateAclsResponseData response = new CreateAclsResponseData();
        List<Acl> acls = new ArrayList<>();
        List<AclCreationResult> validResults = new ArrayList<>();
        for (CreateAclsRequestData.AclCreation creation : request.creations()) {
            AclCreationResult result = new AclCreationResult().setErrorMessage(null);
            response.results().add(result);
            String problem = findProblem(creation);
            if (!isEnabled()) {
                setError(result, SECURITY_DISABLED);
            } else if (problem != null) {
                setError(result, new ApiError(Errors.INVALID_REQUEST, problem));
            } else {
                acls.add(convertBinding(CreateAclsRequest.aclBinding(creation)));
                validResults.add(result);
            }
        }
        CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
        alterAcls(exchange, acls, true, barrier, (index, error) -> setError(validResults.get(index), error));
        barrier.completePart();
    }

    public void handleDescribeAcls(Exchange exchange, DescribeAclsRequestData request) {
        DeleteAclsFilter filter = new DeleteAclsFilter()
                .setResourceTypeFilter(request.resourceTypeFilter())
                .setResourceNameFilter(request.resourceNameFilter())
                .setPatternTypeFilter(request.patternTypeFilter())
                .setPrincipalFilter(request.principalFilter())
                .setHostFilter(request.hostFilter())
                .setOperation(request.operation())
                .setPermissionType(request.permissionType());
        context.refresher().refreshImage(imageCurrent -> {
            AclBindingFilter bindingFilter = convertFilter(filter);
            ApiError error = findFilterError(bindingFilter, imageCurrent);
            exchange.sendResponse(
                    error != null
                            ? new DescribeAclsResponseData()
                                    .setErrorCode(error.getCode())
                                    .setErrorMessage(error.message())
                            : new DescribeAclsResponseData()
                                    .setErrorMessage(null)
                                    .setResources(DescribeAclsResponse.aclsResources(listBindings().stream()
                                            .filter(bindingFilter::matches)
                                            .toList())));
        });
    }

    public void handleDeleteAcls(Exchange exchange, DeleteAclsRequestData request) {
        context.refresher().refreshImage(imageCurrent -> {
            DeleteAclsResponseData response = new DeleteAclsResponseData();
            List<AclBinding> remainingBindings = listBindings();
            boolean tooLarge = (long) request.filters().size() * remainingBindings.size() > MAX_FILTER_COMPARISONS;
            List<DeleteAclsMatchingAcl> matches = new ArrayList<>();
            for (DeleteAclsFilter filter : request.filters()) {
                DeleteAclsFilterResult result = new DeleteAclsFilterResult().setErrorMessage(null);
                response.filterResults().add(result);
                AclBindingFilter bindingFilter = convertFilter(filter);
                ApiError error = tooLarge
                        ? new ApiError(
                                Errors.INVALID_REQUEST,
                                "filterCount times aclCount exceeds " + MAX_FILTER_COMPARISONS + "; send fewer filters")
                        : findFilterError(bindingFilter, imageCurrent);
                if (error != null) {
                    result.setErrorCode(error.getCode()).setErrorMessage(error.message());
                    continue;
                }
                remainingBindings.removeIf(binding -> bindingFilter.matches(binding)
                        && result.matchingAcls()
                                .add(DeleteAclsResponse.matchingAcl(
                                        binding, org.apache.kafka.common.requests.ApiError.NONE)));
                matches.addAll(result.matchingAcls());
            }
            CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
            List<Acl> acls = matches.stream()
                    .map(DeleteAclsResponse::aclBinding)
                    .map(AclHandler::convertBinding)
                    .toList();
            if (acls.isEmpty()) {
                recordEmptyRemoval(exchange, response, barrier);
            }
            alterAcls(
                    exchange,
                    acls,
                    false,
                    barrier,
                    (index, error) ->
                            matches.get(index).setErrorCode(error.getCode()).setErrorMessage(error.message()));
            barrier.completePart();
        });
    }

    /** The controller must learn of a removal that matches nothing, since the creation of a match can still be in transit. */
    private static void recordEmptyRemoval(
            Exchange exchange, DeleteAclsResponseData response, CompletionBarrier barrier) {
        List<DeleteAclsFilterResult> validResults = response.filterResults().stream()
                .filter(result -> result.errorCode() == Errors.NONE.code())
                .toList();
        if (!validResults.isEmpty()) {
            new ChangeForwarder(exchange, 0)
                    .forwardChange(
                            new ControllerRequest.AlterAcls(List.of(), false),
                            barrier,
                            error -> validResults.forEach(result ->
                                    result.setErrorCode(error.getCode()).setErrorMessage(error.message())));
        }
    }

    /** {@code errorHandler} gets the index of each ACL that was not confirmed. */
    private void alterAcls(
            Exchange exchange,
            List<Acl> acls,
            boolean present,
            CompletionBarrier barrier,
            BiConsumer<Integer, ApiError> errorHandler) {
        ChangeForwarder forwarder = new ChangeForwarder(exchange, 0);
        for (int index = 0; index < acls.size(); index += MAX_ACLS_PER_CONTROLLER_REQUEST) {
            int startIndex = index;
            int endIndex = Math.min(acls.size(), index + MAX_ACLS_PER_CONTROLLER_REQUEST);
            List<Acl> chunk = List.copyOf(acls.subList(startIndex, endIndex));
            barrier.addPart();
            forwarder.sendChange(new ControllerRequest.AlterAcls(chunk, present), reply -> {
                if (reply instanceof ControllerReply.Failure failure) {
                    for (int failedIndex = startIndex; failedIndex < endIndex; failedIndex++) {
                        errorHandler.accept(failedIndex, ApiError.convertFailure(failure));
                    }
                }
                barrier.completePart();
            });
        }
    }

    private boolean isEnabled() {
        return context.settings().security().authenticationRequired();
    }

    private List<AclBinding> listBindings() {
        return context.getImage()
                .getSecurity()
                .streamAcls()
                .map(AclHandler::convertAcl)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private @Nullable ApiError findFilterError(AclBindingFilter filter, boolean imageCurrent) {
        if (!isEnabled()) {
            return SECURITY_DISABLED;
        }
        if (filter.isUnknown()) {
            return new ApiError(Errors.INVALID_REQUEST, "filter=" + filter + " has an unknown code");
        }
        return imageCurrent ? null : ApiError.CONTROLLER_UNREACHABLE;
    }

    private static @Nullable String findProblem(CreateAclsRequestData.AclCreation creation) {
        ResourceType type = ResourceType.fromCode(creation.resourceType());
        PatternType patternType = PatternType.fromCode(creation.resourcePatternType());
        AclOperation operation = AclOperation.fromCode(creation.operation());
        AclPermissionType permission = AclPermissionType.fromCode(creation.permissionType());
        if (type != ResourceType.TOPIC
                && type != ResourceType.GROUP
                && type != ResourceType.CLUSTER
                && type != ResourceType.TRANSACTIONAL_ID) {
            return "resourceType=" + type + " is not TOPIC, GROUP, TRANSACTIONAL_ID or CLUSTER";
        }
        if (!patternType.isSpecific()) {
            return "patternType=" + patternType + " is not LITERAL or PREFIXED";
        }
        if (operation.isUnknown()
                || operation == AclOperation.ANY
                || permission.isUnknown()
                || permission == AclPermissionType.ANY) {
            return "operation=" + operation + " and permissionType=" + permission + " must both be specific";
        }
        if (!isValidName(creation.resourceName()) || !isValidName(creation.principal())) {
            return "resourceName and principal must have 1 to " + MAX_NAME_LENGTH + " printable characters";
        }
        if (type == ResourceType.CLUSTER && !creation.resourceName().equals(Permissions.CLUSTER_NAME)) {
            return "the resourceName of the cluster is " + Permissions.CLUSTER_NAME;
        }
        if (!creation.principal().startsWith(Acl.USER_PREFIX)
                || creation.principal().equals(Acl.USER_PREFIX)) {
            return "principal=" + creation.principal() + " is not of the form User:name";
        }
        return HOST.matcher(creation.host()).matches()
                ? null
                : "host=" + creation.host() + " is not * or an IP address in the form 10.0.0.1 or 0:0:0:0:0:0:0:1";
    }

    static boolean isValidName(String name) {
        return !name.isEmpty()
                && name.length() <= MAX_NAME_LENGTH
                && name.chars().noneMatch(Character::isISOControl);
    }

    private static void setError(AclCreationResult result, ApiError error) {
        result.setErrorCode(error.getCode()).setErrorMessage(error.message());
    }

    private static AclBindingFilter convertFilter(DeleteAclsFilter filter) {
        return new AclBindingFilter(
                new ResourcePatternFilter(
                        ResourceType.fromCode(filter.resourceTypeFilter()),
                        filter.resourceNameFilter(),
                        PatternType.fromCode(filter.patternTypeFilter())),
                new AccessControlEntryFilter(
                        filter.principalFilter(),
                        filter.hostFilter(),
                        AclOperation.fromCode(filter.operation()),
                        AclPermissionType.fromCode(filter.permissionType())));
    }

    private static Acl convertBinding(AclBinding binding) {
        return new Acl(
                binding.entry().principal(),
                binding.entry().host(),
                binding.pattern().resourceType().code(),
                binding.pattern().name(),
                binding.pattern().patternType() == PatternType.PREFIXED,
                binding.entry().operation().code(),
                binding.entry().permissionType() == AclPermissionType.ALLOW);
    }

    private static AclBinding convertAcl(Acl acl) {
        return new AclBinding(
                new ResourcePattern(
                        ResourceType.fromCode((byte) acl.resourceType()),
                        acl.resourceName(),
                        acl.prefixed() ? PatternType.PREFIXED : PatternType.LITERAL),
                new AccessControlEntry(
                        acl.principal(),
                        acl.host(),
                        AclOperation.fromCode((byte) acl.operation()),
                        acl.allowed() ? AclPermissionType.ALLOW : AclPermissionType.DENY));
    }
}
