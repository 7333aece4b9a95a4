package io.epochlog.server.security;

import io.epochlog.runtime.HostNotReadyException;
import io.epochlog.runtime.OperatorException;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.config.Setting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the certificates, keys and passwords that a configuration names. An error names the key, never the content. */
record SecurityFiles(NodeConfig config) {
    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final int MIN_PASSWORD_LENGTH = 12;
    private static final Pattern PRIVATE_KEY = createPemPattern("PRIVATE KEY");
    private static final Pattern CERTIFICATE = createPemPattern("CERTIFICATE");

    List<X509Certificate> readCertificates(Setting<Optional<Path>> setting) {
        List<X509Certificate> certificates = new ArrayList<>();
        try {
            for (Matcher block = CERTIFICATE.matcher(readText(setting)); block.find(); ) {
                certificates.add((X509Certificate) CertificateFactory.getInstance("X.509")
                        .generateCertificate(
                                new ByteArrayInputStream(Base64.getMimeDecoder().decode(block.group(1)))));
            }
        } catch (CertificateException | IllegalArgumentException failure) {
            throw createError(setting, "holds an invalid certificate: " + failure.getMessage());
        }
        if (certificates.isEmpty()) {
            throw createError(setting, "holds no PEM certificate");
        }
        return certificates;
    }

    /** Returns a chain whose first certificate is valid now. */
    List<X509Certificate> readChain(Setting<Optional<Path>> setting) {
        List<X509Certificate> chain = readCertificates(setting);
        try {
            chain.getFirst().checkValidity();
        } catch (CertificateException failure) {
            OperatorException error = createError(
                    setting,
                    "is valid only from %s to %s"
                            .formatted(
                                    chain.getFirst().getNotBefore().toInstant(),
                                    chain.getFirst().getNotAfter().toInstant()));
            throw failure instanceof CertificateNotYetValidException
                    ? new HostNotReadyException(String.valueOf(error.getMessage()), failure)
                    : error;
        }
        return chain;
    }

    PrivateKey readKey(Setting<Optional<Path>> setting, X509Certificate certificate) {
        Matcher block = PRIVATE_KEY.matcher(readSecret(setting));
        if (!block.find()) {
            throw createError(
                    setting, "holds no unencrypted PKCS #8 key; convert it with: openssl pkcs8 -topk8 -nocrypt");
        }
        String algorithm = certificate.getPublicKey().getAlgorithm();
        try {
            PrivateKey key = KeyFactory.getInstance(algorithm)
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
            Signature signature = Signature.getInstance(
                    switch (algorithm) {
                        case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
                        case "EC" -> "SHA256withECDSA";
                        default -> algorithm;
                    });
            signature.initSign(key);
            byte[] signatureBytes = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            if (signature.verify(signatureBytes)) {
                return key;
            }
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            throw createError(setting, "holds no RSA, EC or EdDSA key for a certificate with algorithm=" + algorithm);
        }
        throw createError(
                setting,
                "is not the key of the certificate with subject="
                        + certificate.getSubjectX500Principal().getName());
    }

    String readPassword(Setting<Optional<Path>> setting) {
        String password = readSecret(setting).strip();
        if (password.length() < MIN_PASSWORD_LENGTH || password.lines().count() > 1) {
            throw createError(setting, "must hold one line of at least " + MIN_PASSWORD_LENGTH + " characters");
        }
        return password;
    }

    /** Returns a hash of the content and the permissions of the files of those {@code settings} that are set. */
    String hashFiles(List<Setting<Optional<Path>>> settings) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            settings.stream()
                    .filter(setting -> config.getValue(setting).isPresent())
                    .forEach(setting -> digest.update(
                            (readText(setting) + '\0' + isReadableByAll(setting)).getBytes(StandardCharsets.UTF_8)));
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    OperatorException createError(Setting<Optional<Path>> setting, String problem) {
        return new OperatorException(setting.key() + "=" + getPath(setting) + " " + problem);
    }

    private String readSecret(Setting<Optional<Path>> setting) {
        String text = readText(setting);
        if (isReadableByAll(setting)) {
            throw createError(setting, "is readable by all users; restrict it with: chmod o-r");
        }
        return text;
    }

    private boolean isReadableByAll(Setting<Optional<Path>> setting) {
        try {
            return Files.getPosixFilePermissions(getPath(setting)).contains(PosixFilePermission.OTHERS_READ);
        } catch (IOException failure) {
            throw createError(setting, "cannot be read: " + failure.getClass().getSimpleName());
        }
    }

    private String readText(Setting<Optional<Path>> setting) {
        try {
            if (Files.size(getPath(setting)) > MAX_FILE_BYTES) {
                throw createError(setting, "is larger than " + MAX_FILE_BYTES + " bytes");
            }
            return Files.readString(getPath(setting)).replaceFirst("^\\uFEFF", "");
        } catch (IOException failure) {
            throw createError(
                    setting, "cannot be read as text: " + failure.getClass().getSimpleName());
        }
    }

    Path getPath(Setting<Optional<Path>> setting) {
        return config.resolvePath(config.getValue(setting).orElseThrow());
    }

    private static Pattern createPemPattern(String label) {
        return Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END " + label + "-----");
    }
}
