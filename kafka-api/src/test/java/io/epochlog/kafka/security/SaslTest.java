package io.epochlog.kafka.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.sasl.SaslDialog;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.security.ScramVerifier;
import io.epochlog.metadata.setting.TopicConfig;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The SASL exchange, including input that no stock client sends. */
class SaslTest {
    private static final String PASSWORD = "bootstrap-password";
    private static final String SCRAM = "SCRAM-SHA-256";

    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS.withSecurity(new SecuritySettings(
            true,
            List.of(SCRAM, "PLAIN"),
            Set.of("User:admin"),
            Map.of("admin", SecuritySettings.createVerifiers(PASSWORD)))));

    @Test
    void storedCredentialsReplaceBootstrapPassword() {
        assertThat(authenticatePlain("\0admin\0" + PASSWORD)).isEqualTo(Errors.NONE);
        putUser("admin", SecuritySettings.createVerifiers("stored"));
        assertThat(authenticatePlain("\0admin\0" + PASSWORD)).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
        assertThat(authenticatePlain("admin\0admin\0stored")).isEqualTo(Errors.NONE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "|admin|",
                "|admin|wrong",
                "|nobody|" + PASSWORD,
                "root|admin|" + PASSWORD,
                "||",
                "|admin|" + PASSWORD + "|"
            })
    void refusesInvalidPlainToken(String token) {
        assertThat(authenticatePlain(token.replace('|', '\0'))).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
    }

    @Test
    void survivesLongestAndOversizedScramTokens() {
        for (int nameLength : List.of(SaslDialog.MAX_TOKEN_BYTES - 20, 8_000)) {
            TestClient client = beginDialog(SCRAM, 1);
            assertThat(sendToken(client, ScramFormatter.toBytes("n,,n=" + "a".repeat(nameLength) + ",r=x"))
                                    .errorCode()
                            == 0)
                    .isEqualTo(nameLength < SaslDialog.MAX_TOKEN_BYTES);
        }
    }

    @Test
    void refusesReplayedProofAndChallengesUnknownUser() throws Exception {
        TestClient client = beginDialog(SCRAM, 1);
        ClientFinalMessage proof = createProof(client);
        assertThat(sendToken(client, proof.toBytes()).errorCode()).isZero();

        for (String userName : List.of("admin", "nobody")) {
            TestClient replayer = beginDialog(SCRAM, 1);
            assertThat(sendToken(replayer, new ClientFirstMessage(userName, "nonce", Map.of()).toBytes())
                            .errorCode())
                    .isZero();
            assertThat(sendToken(replayer, proof.toBytes()).errorCode())
                    .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
        }
    }

    @Test
    void acceptsRawTokensAfterVersionZeroHandshakeAndDisconnectsDeletedUser() {
        putUser("alice", SecuritySettings.createVerifiers("secret"));
        TestClient client = beginDialog("PLAIN", 0);
        client.sendFrame(ByteBuffer.wrap(ScramFormatter.toBytes("\0alice\0secret")));
        assertThat(client.receiveFrame().remaining()).isZero();
        assertThat(client.callApi(Requests.createMetadata(), MetadataResponseData.class)
                        .brokers())
                .hasSize(3);

        putUser("alice", Map.of());
        client.sendRequest(Requests.createMetadata());
        cluster.simulation.runForMs(10);
        assertThat(client.closed).isTrue();
    }

    @Test
    void disconnectsUserThatWasDeletedAndRecreated() {
        putUser("alice", SecuritySettings.createVerifiers("old"));
        TestClient client = beginDialog("PLAIN", 1);
        assertThat(sendToken(client, ScramFormatter.toBytes("\0alice\0old")).errorCode())
                .isZero();

        putUser("alice", Map.of());
        putUser("alice", SecuritySettings.createVerifiers("new"));
        client.sendRequest(Requests.createMetadata());
        cluster.simulation.runForMs(10);

        assertThat(client.closed).isTrue();
        assertThat(client.getResponseCount()).isZero();
        assertThat(authenticatePlain("\0alice\0new")).isEqualTo(Errors.NONE);
    }

    /** The bootstrap user has no stored credential before the change. */
    @ParameterizedTest
    @ValueSource(strings = {"alice", "admin"})
    void passwordChangeEndsOnlyEarlierConnections(String userName) {
        putUser("alice", SecuritySettings.createVerifiers(PASSWORD));
        TestClient earlierClient = connectUser(userName, PASSWORD);

        putUser(userName, SecuritySettings.createVerifiers("new"));
        TestClient laterClient = connectUser(userName, "new");
        putUser("bob", SecuritySettings.createVerifiers("other"));

        earlierClient.sendRequest(Requests.createMetadata());
        laterClient.sendRequest(Requests.createMetadata());
        assertThat(earlierClient.awaitResponse()).isFalse();
        assertThat(laterClient.awaitResponse()).isTrue();
    }

    @Test
    void userBeyondItsShareEvictsOnlyItsOwnAdmittedConnections() {
        putUser("alice", SecuritySettings.createVerifiers("secret"));
        TestClient notAdmitted = connectUser("alice", "secret");
        TestClient other = connectUser("admin", PASSWORD);
        TestClient admitted = connectUser("alice", "secret");
        Stream.of(other, admitted)
                .forEach(client -> client.callApi(new MetadataRequestData(), MetadataResponseData.class));
        cluster.simulation.runForMs(6_000);

        assertThat(cluster.getBroker(1).api().evictIdleSession(List.of("User:absent", "User:alice")))
                .isTrue();
        assertThat(cluster.getBroker(1).api().evictIdleSession(List.of("User:alice")))
                .isFalse();

        cluster.simulation.runForMs(10);
        assertThat(List.of(notAdmitted, other, admitted))
                .extracting(client -> client.closed)
                .containsExactly(false, false, true);
    }

    @Test
    void closesConnectionBeyondShareOfItsUserBeforeItsFirstRequest() {
        TestClient client = cluster.connectClient(1);
        List<String> principals = new ArrayList<>();
        client.certificateSubject = "CN=host";
        client.principalAdmission = principal -> principals.add(principal) && !principal.equals("User:admin");
        client.callApi(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
        assertThat(sendToken(client, ScramFormatter.toBytes("\0admin\0" + PASSWORD))
                        .errorCode())
                .isZero();

        client.sendInPlace(
                Requests.createProduce(cluster.createTopic("events", 1), 0, Requests.createBatch(0, 1, 10)), 12);

        assertThat(client.awaitResponse()).isFalse();
        assertThat(principals).containsExactly("User:CN=host", "User:admin");
    }

    @ParameterizedTest
    @CsvSource({"5000, true", "20000, false"})
    void metadataRequestWaitsForShareOfItsUser(long refusalMs, boolean expectedAnswered) {
        TestClient client = connectUser("admin", PASSWORD);
        client.principalAdmission = _ -> false;
        client.sendRequest(Requests.createMetadata());
        cluster.simulation.runForMs(refusalMs);
        assertThat(client.hasResponse()).isFalse();

        client.principalAdmission = _ -> true;

        assertThat(client.awaitResponse()).isEqualTo(expectedAnswered);
    }

    @Test
    void addedMechanismKeepsConnections() {
        Map<String, ScramVerifier> verifiers = SecuritySettings.createVerifiers("secret");
        putUser("alice", Map.of(SCRAM, verifiers.get(SCRAM)));
        TestClient client = connectUser("alice", "secret");

        putUser("alice", verifiers);

        client.sendRequest(Requests.createMetadata());
        assertThat(client.awaitResponse()).isTrue();
    }

    @Test
    void refusesOldPasswordInDialogThatBeganBeforeChange() throws Exception {
        TestClient oldPlain = beginDialog("PLAIN", 1);
        TestClient newPlain = beginDialog("PLAIN", 1);
        TestClient oldScram = beginDialog(SCRAM, 1);
        ClientFinalMessage proof = createProof(oldScram);

        putUser("admin", SecuritySettings.createVerifiers("new"));

        assertThat(Stream.of(
                        sendToken(oldScram, proof.toBytes()),
                        sendToken(oldPlain, ScramFormatter.toBytes("\0admin\0" + PASSWORD)),
                        sendToken(newPlain, ScramFormatter.toBytes("\0admin\0new"))))
                .extracting(response -> Errors.forCode(response.errorCode()))
                .containsExactly(Errors.SASL_AUTHENTICATION_FAILED, Errors.SASL_AUTHENTICATION_FAILED, Errors.NONE);
    }

    @Test
    void reportsAbsentCredentialOnlyOnceAllBrokersHaveConfirmed() {
        AlterUserScramCredentialsRequestData request = new AlterUserScramCredentialsRequestData()
                .setDeletions(List.of(new ScramCredentialDeletion()
                        .setName("alice")
                        .setMechanism(ScramMechanism.SCRAM_SHA_256.type())));
        cluster.controller.aclChangeReply =
                new ControllerReply.Failure(ControllerError.TIMED_OUT, "brokers [2] have not confirmed it");
        assertThat(alterUser(PASSWORD, request)).isEqualTo(Errors.REQUEST_TIMED_OUT);

        cluster.controller.aclChangeReply = new ControllerReply.Success();
        assertThat(alterUser(PASSWORD, request)).isEqualTo(Errors.RESOURCE_NOT_FOUND);
    }

    @Test
    void refusesToDeleteLastCredentialOfBootstrapUser() {
        putUser("admin", SecuritySettings.createVerifiers("stored"));
        List<ScramCredentialDeletion> deletions = Stream.of(ScramMechanism.values())
                .map(mechanism -> new ScramCredentialDeletion().setName("admin").setMechanism(mechanism.type()))
                .toList();

        assertThat(alterUser("stored", new AlterUserScramCredentialsRequestData().setDeletions(deletions)))
                .isEqualTo(Errors.INVALID_REQUEST);
        assertThat(alterUser(
                        "stored", new AlterUserScramCredentialsRequestData().setDeletions(deletions.subList(0, 1))))
                .isEqualTo(Errors.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyReplacingACredentialRemovesThoseOfOtherMechanisms(boolean replacing) {
        Map<String, ScramVerifier> verifiers = SecuritySettings.createVerifiers("old");
        putUser("alice", replacing ? verifiers : Map.of(SCRAM, verifiers.get(SCRAM)));

        assertThat(alterUser(
                        PASSWORD,
                        new AlterUserScramCredentialsRequestData()
                                .setUpsertions(List.of(new ScramCredentialUpsertion()
                                        .setName("alice")
                                        .setMechanism(ScramMechanism.SCRAM_SHA_512.type())
                                        .setIterations(4096)
                                        .setSalt(new byte[8])
                                        .setSaltedPassword(new byte[64])))))
                .isEqualTo(Errors.NONE);

        assertThat(cluster.controller.requests.toString())
                .contains("removedMechanisms=" + (replacing ? List.of(SCRAM, "SCRAM-SHA-512") : List.of()));
    }

    @Test
    void stopsReadingAtTwoUnansweredRequestsBeforeAuthentication() {
        TestClient client = beginDialog("PLAIN", 1);
        client.sendRequest(new SaslAuthenticateRequestData());
        client.sendRequest(new ApiVersionsRequestData());
        cluster.simulation.runForMs(10);

        assertThat(client.readingPaused).isTrue();
    }

    /** The two clusters share every ID that a user can learn. */
    @Test
    void saltOfUnknownUserCannotBeComputedFromTheClusterId() throws Exception {
        assertThat(countDecoySalts(id -> List.of(new MetadataRecord.SetDecoySecret(id))))
                .isEqualTo(2);
        assertThat(countDecoySalts(
                        id -> List.of(new MetadataRecord.SetDecoySecret(id), createOffsetsTopic(new UUID(2, 2)))))
                .isEqualTo(2);
    }

    @Test
    void saltOfUnknownUserDependsOnOffsetsTopicOnlyWithoutSecret() throws Exception {
        assertThat(countDecoySalts(id -> List.of(createOffsetsTopic(id)))).isEqualTo(2);
        assertThat(countDecoySalts(
                        id -> List.of(new MetadataRecord.SetDecoySecret(new UUID(2, 2)), createOffsetsTopic(id))))
                .isEqualTo(1);
    }

    private static MetadataRecord createOffsetsTopic(UUID topicId) {
        return new MetadataRecord.PutTopic(topicId, Topic.OFFSETS_TOPIC_NAME, TopicConfig.DEFAULTS);
    }

    /** {@code recordFactory} gets another ID for each of two clusters. */
    private int countDecoySalts(Function<UUID, List<MetadataRecord>> recordFactory) throws Exception {
        List<String> salts = new ArrayList<>();
        for (String password : List.of("first", "second")) {
            Map<String, ScramVerifier> verifiers = SecuritySettings.createVerifiers(password);
            TestCluster otherCluster = new TestCluster(KafkaApiSettings.DEFAULTS.withSecurity(
                    new SecuritySettings(true, List.of(SCRAM), Set.of(), Map.of("admin", verifiers))));
            otherCluster.controller.commitRecords(List.of(new MetadataRecord.PutUser("admin", verifiers)));
            otherCluster.controller.commitRecords(recordFactory.apply(new UUID(1, salts.size())));
            otherCluster.simulation.runForMs(10);
            TestClient client = otherCluster.connectClient(1);
            client.callApi(new SaslHandshakeRequestData().setMechanism(SCRAM), SaslHandshakeResponseData.class);
            salts.add(Arrays.toString(new ServerFirstMessage(
                            sendToken(client, new ClientFirstMessage("nobody", "nonce", Map.of()).toBytes())
                                    .authBytes())
                    .salt()));
        }

        return Set.copyOf(salts).size();
    }

    @Test
    void refusesBootstrapPasswordAfterDeletionThroughAnotherBroker() {
        putUser("admin", SecuritySettings.createVerifiers("stored"));
        putUser("admin", Map.of());

        assertThat(authenticatePlain("\0admin\0" + PASSWORD)).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
    }

    @Test
    void refusesDisabledMechanismAndTokenWithoutHandshake() {
        SaslHandshakeResponseData response = cluster.connectClient(1)
                .callApi(new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-512"), SaslHandshakeResponseData.class);
        assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_SASL_MECHANISM.code());
        assertThat(response.mechanisms()).containsExactly(SCRAM, "PLAIN");
        assertThat(sendToken(cluster.connectClient(1), new byte[1]).errorCode())
                .isEqualTo(Errors.ILLEGAL_SASL_STATE.code());
    }

    /** Sends the first SCRAM message, and returns the answer to the challenge. */
    private static ClientFinalMessage createProof(TestClient client) throws Exception {
        ClientFirstMessage first = new ClientFirstMessage("admin", "nonce", Map.of());
        ServerFirstMessage challenge =
                new ServerFirstMessage(sendToken(client, first.toBytes()).authBytes());
        ScramFormatter formatter = new ScramFormatter(ScramMechanism.SCRAM_SHA_256);
        ClientFinalMessage proof = new ClientFinalMessage(ScramFormatter.toBytes("n,,"), challenge.nonce());
        proof.proof(formatter.clientProof(
                formatter.saltedPassword(PASSWORD, challenge.salt(), challenge.iterations()), first, challenge, proof));
        return proof;
    }

    private Errors alterUser(String adminPassword, AlterUserScramCredentialsRequestData request) {
        TestClient admin = beginDialog("PLAIN", 1);
        sendToken(admin, ScramFormatter.toBytes("\0admin\0" + adminPassword));
        return Errors.forCode(admin.callApi(request, AlterUserScramCredentialsResponseData.class)
                .results()
                .getFirst()
                .errorCode());
    }

    private TestClient connectUser(String userName, String password) {
        TestClient client = beginDialog("PLAIN", 1);
        assertThat(sendToken(client, ScramFormatter.toBytes("\0" + userName + "\0" + password))
                        .errorCode())
                .isZero();
        return client;
    }

    private Errors authenticatePlain(String token) {
        TestClient client = beginDialog("PLAIN", 1);
        SaslAuthenticateResponseData response = sendToken(client, ScramFormatter.toBytes(token));
        cluster.simulation.runForMs(10);
        assertThat(client.closed).isEqualTo(response.errorCode() != 0);
        assertThat(response.toString()).doesNotContain(PASSWORD);
        return Errors.forCode(response.errorCode());
    }

    private TestClient beginDialog(String mechanism, int version) {
        TestClient client = cluster.connectClient(1);
        client.sendRequest(new SaslHandshakeRequestData().setMechanism(mechanism), version);
        assertThat(client.receiveResponse(SaslHandshakeResponseData.class).errorCode())
                .isZero();
        return client;
    }

    private void putUser(String userName, Map<String, ScramVerifier> verifiers) {
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutUser(userName, verifiers)));
        cluster.simulation.runForMs(10);
    }

    private static SaslAuthenticateResponseData sendToken(TestClient client, byte[] token) {
        return client.callApi(
                new SaslAuthenticateRequestData().setAuthBytes(token), SaslAuthenticateResponseData.class);
    }
}
