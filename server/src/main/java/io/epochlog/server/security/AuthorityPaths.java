package io.epochlog.server.security;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;

/** The paths of signatures from the first certificate of a verified {@code chain} to the topmost of the trusted {@code authorities}. */
record AuthorityPaths(List<X509Certificate> chain, List<X509Certificate> authorities) {
    /** {@code expiry} is the earliest one of the issuers up to {@code certificate}. */
    private record Step(X509Certificate certificate, Instant expiry) {}

    /** Returns when the last path loses one of its issuers. There are several paths if an authority was renewed with its key. */
    Optional<Instant> findExpiry() {
        PriorityQueue<Step> steps =
                new PriorityQueue<>(Comparator.comparing(Step::expiry).reversed());
        Set<X509Certificate> visited = new HashSet<>();
        listIssuers(chain.getFirst())
                .forEach(issuer ->
                        steps.add(new Step(issuer, issuer.getNotAfter().toInstant())));
        for (Step step = steps.poll(); step != null; step = steps.poll()) {
            X509Certificate certificate = step.certificate();
            if (!visited.add(certificate)) {
                continue;
            }
            List<X509Certificate> issuers = listIssuers(certificate);
            if (authorities.contains(certificate)
                    && (issuers.contains(certificate) || issuers.stream().noneMatch(authorities::contains))) {
                return Optional.of(step.expiry());
            }
            for (X509Certificate issuer : issuers) {
                Instant expiry = issuer.getNotAfter().toInstant();
                steps.add(new Step(issuer, expiry.isBefore(step.expiry()) ? expiry : step.expiry()));
            }
        }
        return Optional.empty();
    }

    private List<X509Certificate> listIssuers(X509Certificate certificate) {
        return Stream.concat(authorities.stream(), chain.stream())
                .filter(issuer -> isIssuedBy(certificate, issuer))
                .toList();
    }

    private static boolean isIssuedBy(X509Certificate certificate, X509Certificate issuer) {
        if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
            return false;
        }
        try {
            certificate.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }
}
