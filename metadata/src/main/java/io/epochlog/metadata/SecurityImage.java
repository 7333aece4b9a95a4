package io.epochlog.metadata;

import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.metadata.security.ScramVerifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The users, ACLs and quotas of a {@link MetadataImage}. Immutable and thread-safe. */
public final class SecurityImage {
    static final SecurityImage EMPTY =
            new SecurityImage(TreePMap.empty(), TreePMap.empty(), 0, TreePMap.empty(), null, ProducerIdOwners.EMPTY);

    private final PSortedMap<String, Map<String, ScramVerifier>> verifiersByUser;
    /** By principal, then by literal resource name. Prefixed ACLs are with the wildcard ones, under that name. */
    private final PSortedMap<String, PSortedMap<String, PSortedSet<Acl>>> acls;

    private final int aclCount;
    private final PSortedMap<QuotaEntity, Map<String, String>> quotas;
    private final @Nullable UUID decoySecret;
    private final ProducerIdOwners producerIdOwners;

    private SecurityImage(
            PSortedMap<String, Map<String, ScramVerifier>> verifiersByUser,
            PSortedMap<String, PSortedMap<String, PSortedSet<Acl>>> acls,
            int aclCount,
            PSortedMap<QuotaEntity, Map<String, String>> quotas,
            @Nullable UUID decoySecret,
            ProducerIdOwners producerIdOwners) {
        this.producerIdOwners = producerIdOwners;
        this.decoySecret = decoySecret;
        this.quotas = quotas;
        this.verifiersByUser = verifiersByUser;
        this.acls = acls;
        this.aclCount = aclCount;
    }

    public Set<String> getUserNames() {
        return verifiersByUser.keySet();
    }

    /** Returns the verifiers by SASL mechanism name; the map is empty for an unknown user. */
    public Map<String, ScramVerifier> getVerifiers(String userName) {
        return verifiersByUser.getOrDefault(userName, Map.of());
    }

    public int getAclCount() {
        return aclCount;
    }

    public Stream<Acl> streamAcls() {
        return acls.keySet().stream().flatMap(this::streamAcls);
    }

    public Stream<Acl> streamAcls(String principal) {
        return getBuckets(principal).values().stream().flatMap(Set::stream);
    }

    /** Returns the ACLs with this literal name; for {@link Acl#WILDCARD}, also all prefixed ones. */
    public Set<Acl> getAcls(String principal, String resourceName) {
        return getBuckets(principal).getOrDefault(resourceName, TreePSet.empty());
    }

    public boolean containsAcl(Acl acl) {
        return getAcls(acl.principal(), getBucketName(acl)).contains(acl);
    }

    /** The map keeps its identity until a quota changes. */
    public Map<QuotaEntity, Map<String, String>> getQuotas() {
        return quotas;
    }

    /** Returns the random key of the SCRAM salts of unknown users, or null below feature version 4. No client can read it. */
    public @Nullable UUID findDecoySecret() {
        return decoySecret;
    }

    public ProducerIdOwners getProducerIdOwners() {
        return producerIdOwners;
    }

    SecurityImage withProducerIdOwners(ProducerIdOwners owners) {
        return new SecurityImage(verifiersByUser, acls, aclCount, quotas, decoySecret, owners);
    }

    SecurityImage withDecoySecret(UUID secret) {
        return new SecurityImage(verifiersByUser, acls, aclCount, quotas, secret, producerIdOwners);
    }

    SecurityImage putQuotas(QuotaEntity entity, Map<String, String> values) {
        return new SecurityImage(
                verifiersByUser,
                acls,
                aclCount,
                values.isEmpty() ? quotas.minus(entity) : quotas.plus(entity, TreePMap.from(values)),
                decoySecret,
                producerIdOwners);
    }

    SecurityImage putUser(String userName, Map<String, ScramVerifier> verifiers) {
        return new SecurityImage(
                verifiers.isEmpty()
                        ? verifiersByUser.minus(userName)
                        : verifiersByUser.plus(userName, TreePMap.from(verifiers)),
                acls,
                aclCount,
                quotas,
                decoySecret,
                producerIdOwners);
    }

    SecurityImage setAclPresent(Acl acl, boolean present) {
        PSortedMap<String, PSortedSet<Acl>> buckets = getBuckets(acl.principal());
        String bucketName = getBucketName(acl);
        PSortedSet<Acl> oldBucket = buckets.getOrDefault(bucketName, TreePSet.empty());
        PSortedSet<Acl> bucket = present ? oldBucket.plus(acl) : oldBucket.minus(acl);
        buckets = bucket.isEmpty() ? buckets.minus(bucketName) : buckets.plus(bucketName, bucket);
        return new SecurityImage(
                verifiersByUser,
                buckets.isEmpty() ? acls.minus(acl.principal()) : acls.plus(acl.principal(), buckets),
                aclCount + bucket.size() - oldBucket.size(),
                quotas,
                decoySecret,
                producerIdOwners);
    }

    void addRecords(List<MetadataRecord> records) {
        if (decoySecret != null) {
            records.add(new MetadataRecord.SetDecoySecret(decoySecret));
        }
        verifiersByUser.forEach((userName, verifiers) -> records.add(new MetadataRecord.PutUser(userName, verifiers)));
        streamAcls().forEach(acl -> records.add(new MetadataRecord.PutAcl(acl)));
        quotas.forEach((entity, values) -> records.add(new MetadataRecord.PutQuotas(entity, values)));
        producerIdOwners.addRecords(records);
    }

    private PSortedMap<String, PSortedSet<Acl>> getBuckets(String principal) {
        return acls.getOrDefault(principal, TreePMap.empty());
    }

    private static String getBucketName(Acl acl) {
        return acl.prefixed() ? Acl.WILDCARD : acl.resourceName();
    }
}
