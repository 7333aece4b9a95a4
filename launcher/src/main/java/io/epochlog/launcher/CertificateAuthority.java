package io.epochlog.launcher;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Issues P-256 certificates for a local cluster. Its own key exists only in memory. */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final int SERIAL_NUMBER_BITS = 127;
    private static final int PEM_LINE_LENGTH = 64;

    private final X500Name subject;
    private final KeyPair keys = generateKeys();
    private final String certificate;

    public CertificateAuthority(String commonName) {
        subject = new X500Name("CN=" + commonName);
        certificate = signCertificate(subject, keys, List.of(), VALIDITY);
    }

    public void writeCertificate(Path file) throws IOException {
        Files.writeString(file, certificate);
    }

    /** Writes a private key and its certificate, which is valid for {@code hosts}, to one PEM file. */
    public void issueCertificate(String commonName, List<String> hosts, Path file) throws IOException {
        issueCertificate(commonName, hosts, VALIDITY, file);
    }

    public void issueCertificate(String commonName, List<String> hosts, Duration validity, Path file)
            throws IOException {
        KeyPair subjectKeys = generateKeys();
        PrivateKey key = subjectKeys.getPrivate();
        writeSecret(
                file,
                formatPem("PRIVATE KEY", key.getEncoded())
                        + signCertificate(new X500Name("CN=" + commonName), subjectKeys, hosts, validity));
    }

    /** Writes a file that only its owner can read at any time. */
    static void writeSecret(Path file, String content) throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, content);
    }

    private String signCertificate(X500Name name, KeyPair subjectKeys, List<String> hosts, Duration validity) {
        boolean isAuthority = subjectKeys.getPublic().equals(keys.getPublic());
        Instant now = Instant.now();
        try {
            JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
            X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                            subject,
                            new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
                            Date.from(now.minus(Duration.ofDays(1))),
                            Date.from(now.plus(validity)),
                            name,
                            subjectKeys.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
                    .addExtension(
                            Extension.keyUsage,
                            true,
                            new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature))
                    .addExtension(
                            Extension.subjectKeyIdentifier,
                            false,
                            identifiers.createSubjectKeyIdentifier(subjectKeys.getPublic()))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            identifiers.createAuthorityKeyIdentifier(keys.getPublic()));
            if (!hosts.isEmpty()) {
                builder.addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(hosts.stream()
                                .map(host -> new GeneralName(
                                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                                .toArray(GeneralName[]::new)));
            }
            return formatPem(
                    "CERTIFICATE",
                    builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
                            .getEncoded());
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new LauncherException("cannot create a certificate for " + name, e);
        }
    }

    private static KeyPair generateKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new LauncherException("cannot generate a P-256 key", e);
        }
    }

    private static String formatPem(String label, byte[] content) {
        return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
                .formatted(
                        label,
                        Base64.getMimeEncoder(PEM_LINE_LENGTH, new byte[] {'\n'})
                                .encodeToString(content));
    }
}
