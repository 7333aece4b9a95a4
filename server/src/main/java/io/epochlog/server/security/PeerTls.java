package io.epochlog.server.security;

import io.epochlog.runtime.codec.MalformedDataException;
import io.netty.channel.Channel;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/**
 * Mutual TLS between nodes. A certificate stands for one node ID and not for a host, so a node can move without a new
 * one, and no node can speak for another.
 */
public record PeerTls(TlsContext acceptor, TlsContext initiator) {
    static final String NAME_PREFIX = "epochlog-node-";

    /** Throws {@link MalformedDataException} unless the other side's verified certificate is that of {@code nodeId}. */
    public void verifyNodeId(Channel channel, int nodeId) {
        if (TlsContext.findRemoteCertificate(channel)
                .filter(certificate -> isIssuedToNode(certificate, nodeId))
                .isEmpty()) {
            throw new MalformedDataException("node.id=%d needs a certificate with CN=%s%d, but presented subject=%s"
                    .formatted(nodeId, NAME_PREFIX, nodeId, TlsContext.findRemoteSubject(channel)));
        }
    }

    static boolean isIssuedToNode(X509Certificate certificate, int nodeId) {
        try {
            return new LdapName(certificate.getSubjectX500Principal().getName())
                    .getRdns().stream()
                            .filter(part -> part.getType().equals("CN"))
                            .map(part -> part.getValue())
                            .toList()
                            .equals(List.of(NAME_PREFIX + nodeId));
        } catch (InvalidNameException _) {
            return false;
        }
    }
}
