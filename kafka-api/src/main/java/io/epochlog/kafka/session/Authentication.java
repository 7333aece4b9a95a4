package io.epochlog.kafka.session;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.sasl.SaslDialog;
import io.epochlog.kafka.sasl.UserAccounts;
import io.epochlog.metadata.security.Acl;
import org.jspecify.annotations.Nullable;

/** Who a connection's client is. Written on the state thread; the volatile fields are also read on the network thread. */
public final class Authentication {
    private static final String ANONYMOUS_PRINCIPAL = Acl.USER_PREFIX + "ANONYMOUS";

    private final ClientConnection connection;
    private final ClientListener listener;
    private volatile UserAccounts.@Nullable Account saslAccount;
    private volatile boolean rawTokenExpected;
    private volatile boolean admitted;
    private @Nullable SaslDialog dialog;
    private @Nullable TopicGrants grants;
    private long verifiedProducerId = -1;
    private long producerIdOfLastRefresh = -1;

    Authentication(ClientConnection connection, ClientListener listener) {
        this.listener = listener;
        this.connection = connection;
    }

    ClientListener getListener() {
        return listener;
    }

    /** Returns the state for the connection's next shard. It omits what was derived from this shard's image. */
    Authentication createCopy(ClientConnection newConnection) {
        Authentication copy = new Authentication(newConnection, listener);
        copy.saslAccount = saslAccount;
        copy.admitted = admitted;
        return copy;
    }

    /** Returns null before authentication. A SASL user takes precedence over a client certificate. */
    public @Nullable String findPrincipal() {
        return listener.anonymous() ? ANONYMOUS_PRINCIPAL : findAuthenticatedPrincipal();
    }

    /** Unlike {@link #findPrincipal}, returns null on a listener without authentication. */
    public @Nullable String findAuthenticatedPrincipal() {
        String userName = findSaslUserName();
        String name = userName != null ? userName : connection.getCertificateSubject();
        return name == null ? null : Acl.USER_PREFIX + name;
    }

    /** Returns whether the connection counts towards the share of its current principal. */
    public boolean isAdmitted() {
        return admitted;
    }

    /** Returns false if the connection must be closed; see {@link ClientConnection#admitPrincipal}. */
    public boolean tryAdmitPrincipal() {
        String principal = findPrincipal();
        if (principal != null && !admitted) {
            admitted = connection.admitPrincipal(principal);
        }
        return principal == null || admitted;
    }

    boolean hasPrincipal() {
        return listener.anonymous() || saslAccount != null || connection.getCertificateSubject() != null;
    }

    public @Nullable String findSaslUserName() {
        UserAccounts.Account account = saslAccount;
        return account == null ? null : account.getUserName();
    }

    /** Returns whether the user was deleted, or its password changed, since the authentication. */
    public boolean isCredentialRevoked() {
        UserAccounts.Account account = saslAccount;
        return account != null && account.isRevoked();
    }

    /** After SaslHandshake version 0, frames are SASL tokens without a request header. */
    public boolean isRawTokenExpected() {
        return rawTokenExpected;
    }

    public @Nullable TopicGrants findGrants() {
        return grants;
    }

    public void setGrants(TopicGrants newGrants) {
        grants = newGrants;
    }

    /** Returns the producer ID that was last found to belong to the principal, or -1. */
    public long getVerifiedProducerId() {
        return verifiedProducerId;
    }

    public void setVerifiedProducerId(long producerId) {
        verifiedProducerId = producerId;
    }

    /** Returns a producer ID that the client sent before the image was last confirmed, or -1. */
    public long getProducerIdOfLastRefresh() {
        return producerIdOfLastRefresh;
    }

    public void setProducerIdOfLastRefresh(long producerId) {
        producerIdOfLastRefresh = producerId;
    }

    public @Nullable SaslDialog findDialog() {
        return dialog;
    }

    public void beginDialog(SaslDialog newDialog, boolean rawTokens) {
        dialog = newDialog;
        rawTokenExpected = rawTokens;
    }

    public void completeDialog(UserAccounts.Account account) {
        dialog = null;
        rawTokenExpected = false;
        admitted = false;
        saslAccount = account;
        grants = null;
        verifiedProducerId = -1;
    }
}
