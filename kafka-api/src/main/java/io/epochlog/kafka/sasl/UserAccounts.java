package io.epochlog.kafka.sasl;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.SecurityImage;
import io.epochlog.metadata.security.ScramVerifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Distinguishes the connections that authenticated before a user's deletion or password change from later ones. It has an entry for each
 * existing user that has authenticated. Confined to the state thread.
 */
public final class UserAccounts {
    private final Map<String, Account> accountsByName = new HashMap<>();

    /** One user, until one of its credentials is removed or replaced. Thread-safe. */
    public static final class Account {
        private final String userName;
        private volatile boolean revoked;

        private Account(String userName) {
            this.userName = userName;
        }

        public String getUserName() {
            return userName;
        }

        public boolean isRevoked() {
            return revoked;
        }
    }

    public Account getAccount(String userName) {
        return accountsByName.computeIfAbsent(userName, Account::new);
    }

    /** A snapshot begins with {@code SetClusterId}, and omits deleted users. */
    public void handleMetadata(MetadataUpdate update) {
        SecurityImage previous = update.previousImage().getSecurity();
        SecurityImage current = update.image().getSecurity();
        if (current.equals(previous)) {
            return;
        }
        for (MetadataRecord record : update.records()) {
            if (record instanceof MetadataRecord.PutUser user) {
                revokeIfChanged(user.userName(), previous, user.verifiers());
            } else if (record instanceof MetadataRecord.SetClusterId) {
                List.copyOf(accountsByName.keySet())
                        .forEach(name -> revokeIfChanged(name, previous, current.getVerifiers(name)));
            }
        }
    }

    /** An account without previous verifiers is a bootstrap user's, whose password any stored verifier replaces. */
    private void revokeIfChanged(String userName, SecurityImage previous, Map<String, ScramVerifier> verifiers) {
        Map<String, ScramVerifier> previousVerifiers = previous.getVerifiers(userName);
        boolean retained = previousVerifiers.isEmpty()
                ? verifiers.isEmpty()
                : verifiers.entrySet().containsAll(previousVerifiers.entrySet());
        Account account = retained ? null : accountsByName.remove(userName);
        if (account != null) {
            account.revoked = true;
        }
    }
}
