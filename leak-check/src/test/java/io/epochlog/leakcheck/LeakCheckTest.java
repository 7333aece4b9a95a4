package io.epochlog.leakcheck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LeakCheckTest {
    @Test
    void failsOnlyAfterALeakInTheTestJvm() throws Exception {
        PooledByteBufAllocator.DEFAULT.directBuffer(16).release();
        LeakCheckExtension.assertNoLeaks();

        PooledByteBufAllocator.DEFAULT.directBuffer(16);

        assertThatThrownBy(LeakCheckExtension::assertNoLeaks)
                .hasMessageContainingAll("LEAK: ByteBuf", "failsOnlyAfterALeakInTheTestJvm");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsALeakOfAnIdleChildProcess(boolean isLeaked, @TempDir Path directory) throws Exception {
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
        command.add("-Dio.netty.leakDetection.level=disabled");
        command.addAll(NodeLeakCheck.getJvmOptions());
        command.addAll(List.of(
                "-cp", System.getProperty("java.class.path"), ChildMain.class.getName(), Boolean.toString(isLeaked)));
        Path logFile = directory.resolve("node.log");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectError(logFile.toFile())
                .start();
        try {
            while (!Files.exists(directory.resolve("leak-check-" + process.pid()))
                    || !Files.readString(logFile).contains("allocated")) {
                Thread.sleep(20);
            }

            NodeLeakCheck.requestReports(directory, List.of(process.pid()));

            assertThat(NodeLeakCheck.hasLeakReport(logFile)).isEqualTo(isLeaked);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    static final class ChildMain {
        public static void main(String[] arguments) throws IOException {
            allocateBuffer(Boolean.parseBoolean(arguments[0]));
            System.err.println("allocated");
            System.in.read();
        }

        private static void allocateBuffer(boolean isLeaked) {
            ByteBuf buffer = PooledByteBufAllocator.DEFAULT.directBuffer(16);
            if (!isLeaked) {
                buffer.release();
            }
        }
    }
}
