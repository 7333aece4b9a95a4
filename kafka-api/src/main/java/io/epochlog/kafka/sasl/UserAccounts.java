package io.epochlog.kafka.sasl;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.SecurityImage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Distinguishes a user from a later one with the same name, which the metadata does not. It has an entry for each existing
 * user that has authenticated. Confined to the state thread.
 */
public final class UserAccounts {
    private final Map<String, Account> accountsByName = new HashMap<>();

    /** One user, until its deletion. Thread-safe. */
    public static final class Account {
        private final String userName;
        private volatile boolean deleted;

        private Account(String userName) {
            this.userName = userName;
        }

        public String getUserName() {
            return userName;
        }

        public boolean isDeleted() {
            return deleted;
        }
    }

    public Account getAccount(String userName) {
        return accountsByName.computeIfAbsent(userName, Account::new);
    }

    /** A snapshot does not show whether a user was changed or recreated, so then every change counts as a deletion. */
    public void handleMetadata(MetadataUpdate update) {
        SecurityImage previous = update.previousImage().getSecurity();
        SecurityImage current = update.image().getSecurity();
        if (current.equals(previous)) {
            return;
        }
        for (MetadataRecord record : update.records()) {
            if (record instanceof MetadataRecord.PutUser user
                    && user.verifiers().isEmpty()) {
                deleteAccount(user.userName());
            } else if (record instanceof MetadataRecord.SetClusterId) {
                List.copyOf(accountsByName.keySet()).stream()
                        .filter(name -> !previous.getVerifiers(name).equals(current.getVerifiers(name)))
                        .forEach(this::deleteAccount);
            }
        }
    }

    private void deleteAccount(String userName) {
        Account account = accountsByName.remove(userName);
        if (account != null) {
            account.deleted = true;
        }
    }
}
