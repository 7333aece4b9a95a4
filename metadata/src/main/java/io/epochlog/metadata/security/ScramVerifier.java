package io.epochlog.metadata.security;

/** What a server stores of a password for one SCRAM mechanism (RFC 5802). The salt and the keys are in Base64. */
public record ScramVerifier(int iterationCount, String salt, String storedKey, String serverKey) {
    /** Omits the keys, which permit an offline search for the password. */
    @Override
    public String toString() {
        return "ScramVerifier[iterationCount=" + iterationCount + "]";
    }
}
