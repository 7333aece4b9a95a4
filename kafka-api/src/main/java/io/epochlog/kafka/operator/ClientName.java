package io.epochlog.kafka.operator;

import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.security.QuotaEntity;
import org.jspecify.annotations.Nullable;

/** Identifies a client for quotas and in usage reports. */
public record ClientName(String userName, String clientId) {
    public static ClientName createFrom(@Nullable String principal, @Nullable String clientId) {
        return new ClientName(
                principal == null ? "" : principal.substring(Acl.USER_PREFIX.length()),
                clientId == null
                        ? ""
                        : clientId.substring(0, Math.min(clientId.length(), QuotaEntity.MAX_NAME_LENGTH)));
    }
}
