package io.epochlog.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The principals that producer IDs belong to. From {@code start} on, a new ID carries its principal's index. An earlier ID belongs to
 * the principal that claims it first. Immutable and thread-safe.
 *
 * @param start null until a broker with authentication has run at feature version 4
 * @param indexesByClaimedId the principal index of each claimed producer ID
 */
public record ProducerIdOwners(
        MetadataRecord.@Nullable StartProducerIdBinding start,
        PSortedMap<String, MetadataRecord.PutPrincipalIndex> indexesByPrincipal,
        PSortedMap<Long, Integer> indexesByClaimedId) {
    /** As many indexes as a producer ID can carry. An index is never reused. */
    public static final int MAX_PRINCIPAL_COUNT = 127 * 256;

    public static final int MAX_CLAIM_COUNT = 100_000;

    static final ProducerIdOwners EMPTY = new ProducerIdOwners(null, TreePMap.empty(), TreePMap.empty());

    /** Returns whether {@code principal} has an index, or can still get one. */
    public boolean canIndexPrincipal(String principal) {
        return indexesByPrincipal.size() < MAX_PRINCIPAL_COUNT || indexesByPrincipal.containsKey(principal);
    }

    public boolean canClaimId(long producerId) {
        return indexesByClaimedId.size() < MAX_CLAIM_COUNT && !indexesByClaimedId.containsKey(producerId);
    }

    ProducerIdOwners applyRecord(MetadataRecord record) {
        return switch (record) {
            case MetadataRecord.StartProducerIdBinding newStart ->
                new ProducerIdOwners(newStart, indexesByPrincipal, indexesByClaimedId);
            case MetadataRecord.PutPrincipalIndex entry ->
                new ProducerIdOwners(start, indexesByPrincipal.plus(entry.principal(), entry), indexesByClaimedId);
            case MetadataRecord.ClaimProducerId claim ->
                new ProducerIdOwners(
                        start, indexesByPrincipal, indexesByClaimedId.plus(claim.producerId(), claim.principalIndex()));
            default -> throw new IllegalArgumentException("record=" + record + " concerns no producer ID");
        };
    }

    void addRecords(List<MetadataRecord> records) {
        if (start != null) {
            records.add(start);
        }
        records.addAll(indexesByPrincipal.values());
        indexesByClaimedId.forEach(
                (producerId, index) -> records.add(new MetadataRecord.ClaimProducerId(producerId, index)));
    }
}
