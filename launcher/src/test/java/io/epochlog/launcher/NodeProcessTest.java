package io.epochlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeProcessTest {
    private Process child;

    @BeforeEach
    void startChild() throws IOException {
        child = new ProcessBuilder("sleep", "300").start();
    }

    @AfterEach
    void killChild() {
        child.destroyForcibly();
    }

    @Test
    void neverSignalsRecycledPid() {
        NodeProcess current = NodeProcess.identifyProcess(child.pid());
        NodeProcess earlier = new NodeProcess(child.pid(), current.startToken().replaceFirst(":\\d+$", ":1"));
        NodeProcess beforeReboot =
                new NodeProcess(child.pid(), current.startToken().replaceFirst("^[^:]+", "other-boot"));

        NodeProcess.stopAll(List.of(earlier, beforeReboot));
        earlier.sendSignal("STOP");

        assertThat(earlier.isRunning()).isFalse();
        assertThat(beforeReboot.isRunning()).isFalse();
        assertThat(current.isRunning()).isTrue();
        assertThat(current.isPaused()).isFalse();
    }

    @Test
    void stopsPausedProcessWithSigterm() throws InterruptedException {
        NodeProcess process = NodeProcess.identifyProcess(child.pid());
        process.pauseProcess();
        assertThat(process.isPaused()).isTrue();
        NodeProcess.stopAll(List.of(process));
        assertThat(process.isRunning()).isFalse();
        assertThat(child.waitFor()).isEqualTo(128 + 15);
    }

    @Test
    void attributesListeningPortToItsOwnerOnly() throws IOException {
        NodeProcess self = NodeProcess.identifyProcess(ProcessHandle.current().pid());
        List<Integer> ports;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            ports = List.of(socket.getLocalPort());
            assertThat(self.isListening(ports)).isTrue();
            assertThat(NodeProcess.identifyProcess(child.pid()).isListening(ports))
                    .isFalse();
        }
        assertThat(self.isListening(ports)).isFalse();
    }
}
