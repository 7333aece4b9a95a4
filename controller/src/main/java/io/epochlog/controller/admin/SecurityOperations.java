package io.epochlog.controller.admin;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.placement.TopicValidation;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.security.ScramVerifier;
import io.epochlog.runtime.FeatureVersion;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Changes users, ACLs and quotas, which the requesting broker has validated. Every operation is idempotent. */
public final class SecurityOperations {
    /** Every node holds all users and ACLs on its heap. */
    static final int MAX_ACL_COUNT = 100_000;

    static final int MAX_USER_COUNT = 20_000;
    static final int MAX_QUOTA_ENTITY_COUNT = 20_000;

    private SecurityOperations() {}

    public static void createDecoySecretIfAbsent(WriteBatch batch, RandomGenerator random) {
        if (batch.getImage().getFeatureVersion() >= FeatureVersion.V4
                && batch.getImage().getSecurity().findDecoySecret() == null) {
            batch.changeImage(new MetadataRecord.SetDecoySecret(new UUID(random.nextLong(), random.nextLong())));
        }
    }

    public static void alterAcls(WriteBatch batch, ControllerRequest.AlterAcls request) {
        batch.countInputs(request.acls().size());
        for (Acl acl : request.acls()) {
            if (batch.getImage().getSecurity().containsAcl(acl) != request.present()) {
                batch.changeImage(
                        request.present() ? new MetadataRecord.PutAcl(acl) : new MetadataRecord.RemoveAcl(acl));
            }
        }
        RequestException.requireWithinLimit(
                "aclCount", batch.getImage().getSecurity().getAclCount(), MAX_ACL_COUNT);
    }

    public static void alterUser(WriteBatch batch, ControllerRequest.AlterUser request) {
        Map<String, ScramVerifier> verifiers =
                new TreeMap<>(batch.getImage().getSecurity().getVerifiers(request.userName()));
        request.removedMechanisms().forEach(verifiers::remove);
        verifiers.putAll(request.verifiers());
        batch.changeImage(new MetadataRecord.PutUser(request.userName(), verifiers));
        RequestException.requireWithinLimit(
                "userCount", batch.getImage().getSecurity().getUserNames().size(), MAX_USER_COUNT);
    }

    public static void alterQuotas(WriteBatch batch, ControllerRequest.AlterQuotas request) {
        TopicValidation.checkFeatureVersion4("a quota", batch.getImage().getFeatureVersion());
        Map<String, String> values =
                new TreeMap<>(batch.getImage().getSecurity().getQuotas().getOrDefault(request.entity(), Map.of()));
        request.removedKeys().forEach(values::remove);
        values.putAll(request.values());
        batch.changeImage(new MetadataRecord.PutQuotas(request.entity(), values));
        RequestException.requireWithinLimit(
                "quotaEntityCount", batch.getImage().getSecurity().getQuotas().size(), MAX_QUOTA_ENTITY_COUNT);
    }
}
