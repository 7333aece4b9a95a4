package io.epochlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterSecurityTest {
    @Test
    void missingPasswordFileDoesNotReplaceTheAuthorities(@TempDir Path directory) throws IOException {
        ClusterSecurity security = new ClusterSecurity(new ClusterDirectory(directory));
        security.writeFiles(ClusterSpec.DEFAULTS);
        String authority = Files.readString(security.getAuthorityFile());
        Files.delete(directory.resolve("security/admin.password"));

        assertThatThrownBy(() -> security.writeFiles(ClusterSpec.DEFAULTS))
                .hasMessageContaining("admin.password is missing");
        assertThat(security.getAuthorityFile()).hasContent(authority);
    }
}
