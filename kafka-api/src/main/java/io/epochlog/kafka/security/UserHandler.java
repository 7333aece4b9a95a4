package io.epochlog.kafka.security;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.sasl.ScramKeys;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.SecurityImage;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.security.ScramVerifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.CredentialInfo;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * AlterUserScramCredentials and DescribeUserScramCredentials. The changes of one user are atomic, and logged without the
 * verifiers. Confined to the state thread.
 */
public final class UserHandler {
    private static final int MAX_SALT_BYTES = 128;
    /** A user that is created while anybody can connect would survive the switch to authentication. */
    private static final ApiError SECURITY_DISABLED = new ApiError(
            Errors.SECURITY_DISABLED,
            "users can be changed only by an authenticated client; see client.sasl.bootstrap.user");

    private final BrokerContext context;

    /** The part of a request that concerns one user. */
    private record UserChange(List<ScramCredentialUpsertion> upsertions, List<ScramCredentialDeletion> deletions) {
        UserChange() {
            this(new ArrayList<>(), new ArrayList<>());
        }
    }

    public UserHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleAlterUsers(Exchange exchange, AlterUserScramCredentialsRequestData request) {
        Map<String, UserChange> changes = new LinkedHashMap<>();
        request.upsertions()
                .forEach(upsertion -> changes.computeIfAbsent(upsertion.name(), _ -> new UserChange())
                        .upsertions()
                        .add(upsertion));
        request.deletions()
                .forEach(deletion -> changes.computeIfAbsent(deletion.name(), _ -> new UserChange())
                        .deletions()
                        .add(deletion));
        context.refresher().refreshImage(imageCurrent -> {
            AlterUserScramCredentialsResponseData response = new AlterUserScramCredentialsResponseData();
            ChangeForwarder forwarder = new ChangeForwarder(exchange, 0);
            CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
            changes.forEach((userName, change) -> {
                AlterUserScramCredentialsResult result =
                        new AlterUserScramCredentialsResult().setUser(userName).setErrorMessage(null);
                response.results().add(result);
                Consumer<ApiError> errorHandler =
                        error -> result.setErrorCode(error.getCode()).setErrorMessage(error.message());
                ApiError error = imageCurrent ? findError(userName, change) : ApiError.CONTROLLER_UNREACHABLE;
                if (error != null) {
                    errorHandler.accept(error);
                    if (error.error() == Errors.RESOURCE_NOT_FOUND) {
                        // The request can repeat an unconfirmed deletion. The removal of no ACL waits for all brokers.
                        forwarder.forwardChange(
                                new ControllerRequest.AlterAcls(List.of(), false), barrier, errorHandler);
                    }
                    return;
                }
                ControllerRequest.AlterUser alteration = createAlteration(userName, change);
                forwarder.forwardChange(alteration, barrier, errorHandler);
            });
            barrier.completePart();
        });
    }

    public void handleDescribeUsers(Exchange exchange, DescribeUserScramCredentialsRequestData request) {
        context.refresher().refreshImage(imageCurrent -> {
            DescribeUserScramCredentialsResponseData response =
                    new DescribeUserScramCredentialsResponseData().setErrorMessage(null);
            if (!imageCurrent) {
                exchange.sendResponse(response.setErrorCode(ApiError.CONTROLLER_UNREACHABLE.getCode())
                        .setErrorMessage(ApiError.CONTROLLER_UNREACHABLE.message()));
                return;
            }
            SecurityImage image = context.getImage().getSecurity();
            Collection<String> userNames =
                    request.users() == null || request.users().isEmpty()
                            ? image.getUserNames()
                            : request.users().stream()
                                    .map(DescribeUserScramCredentialsRequestData.UserName::name)
                                    .distinct()
                                    .toList();
            userNames.forEach(userName -> response.results().add(describeUser(userName, image.getVerifiers(userName))));
            exchange.sendResponse(response);
        });
    }

    private static DescribeUserScramCredentialsResult describeUser(
            String userName, Map<String, ScramVerifier> verifiers) {
        DescribeUserScramCredentialsResult result =
                new DescribeUserScramCredentialsResult().setUser(userName).setErrorMessage(null);
        if (verifiers.isEmpty()) {
            result.setErrorCode(Errors.RESOURCE_NOT_FOUND.code()).setErrorMessage("the user does not exist");
        }
        verifiers.forEach((mechanismName, verifier) -> result.credentialInfos()
                .add(new CredentialInfo()
                        .setMechanism(
                                ScramMechanism.forMechanismName(mechanismName).type())
                        .setIterations(verifier.iterationCount())));
        return result;
    }

    private @Nullable ApiError findError(String userName, UserChange change) {
        if (!context.settings().security().authenticationRequired()) {
            return SECURITY_DISABLED;
        }
        if (!AclHandler.isValidName(userName) || userName.equals(Acl.WILDCARD)) {
            return new ApiError(Errors.UNACCEPTABLE_CREDENTIAL, "the user name is empty, too long, * or not printable");
        }
        Set<Byte> types = new HashSet<>();
        for (byte type : Stream.concat(
                        change.upsertions().stream().map(ScramCredentialUpsertion::mechanism),
                        change.deletions().stream().map(ScramCredentialDeletion::mechanism))
                .toList()) {
            if (findMechanism(type).isEmpty()) {
                return new ApiError(
                        Errors.UNSUPPORTED_SASL_MECHANISM, "mechanism=" + type + " is not a SCRAM mechanism");
            }
            if (!types.add(type)) {
                return new ApiError(Errors.DUPLICATE_RESOURCE, "the request changes one credential twice");
            }
        }
        for (ScramCredentialUpsertion upsertion : change.upsertions()) {
            ScramMechanism mechanism = findMechanism(upsertion.mechanism()).orElseThrow();
            if (upsertion.iterations() < mechanism.minIterations()
                    || upsertion.iterations() > mechanism.maxIterations()) {
                return new ApiError(
                        Errors.UNACCEPTABLE_CREDENTIAL,
                        "iterations=%d is outside %d..%d"
                                .formatted(
                                        upsertion.iterations(), mechanism.minIterations(), mechanism.maxIterations()));
            }
            if (upsertion.salt().length == 0
                    || upsertion.salt().length > MAX_SALT_BYTES
                    || upsertion.saltedPassword().length == 0) {
                return new ApiError(
                        Errors.UNACCEPTABLE_CREDENTIAL,
                        "the salt must have 1 to " + MAX_SALT_BYTES
                                + " bytes, and the salted password must not be empty");
            }
        }
        for (String mechanismName : listRemovedMechanisms(change)) {
            if (!context.getImage().getSecurity().getVerifiers(userName).containsKey(mechanismName)) {
                return new ApiError(
                        Errors.RESOURCE_NOT_FOUND,
                        "user=" + userName + " has no stored credential for mechanism=" + mechanismName
                                + " on any broker");
            }
        }
        if (context.settings().security().bootstrapUsers().containsKey(userName)
                && change.upsertions().isEmpty()
                && change.deletions().size()
                        == context.getImage()
                                .getSecurity()
                                .getVerifiers(userName)
                                .size()) {
            return new ApiError(
                    Errors.INVALID_REQUEST,
                    "deleting user=" + userName
                            + " would restore its bootstrap password; first remove client.sasl.bootstrap.user from all brokers");
        }
        return null;
    }

    /** Replacing a credential changes the password, so all credentials that accept the old one are removed, a bootstrap user's included. */
    private ControllerRequest.AlterUser createAlteration(String userName, UserChange change) {
        Map<String, ScramVerifier> verifiers = new TreeMap<>();
        for (ScramCredentialUpsertion upsertion : change.upsertions()) {
            ScramMechanism mechanism = findMechanism(upsertion.mechanism()).orElseThrow();
            verifiers.put(
                    mechanism.mechanismName(),
                    ScramKeys.createVerifier(
                            mechanism, upsertion.salt(), upsertion.saltedPassword(), upsertion.iterations()));
        }
        Set<String> currentMechanisms = context.settings()
                .security()
                .findVerifiers(context.getImage(), userName)
                .keySet();
        return new ControllerRequest.AlterUser(
                userName,
                verifiers,
                Collections.disjoint(currentMechanisms, verifiers.keySet())
                        ? listRemovedMechanisms(change)
                        : currentMechanisms.stream().sorted().toList());
    }

    private static List<String> listRemovedMechanisms(UserChange change) {
        return change.deletions().stream()
                .map(deletion ->
                        findMechanism(deletion.mechanism()).orElseThrow().mechanismName())
                .toList();
    }

    private static Optional<ScramMechanism> findMechanism(byte type) {
        return Stream.of(ScramMechanism.values())
                .filter(mechanism -> mechanism.type() == type)
                .findFirst();
    }
}
