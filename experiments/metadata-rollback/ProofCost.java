// Compares the write of a proof file with the WAL write that precedes it.
//
// Usage: java ProofCost.java DIRECTORY_ON_A_DISK
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.Arrays;

public class ProofCost {
    static final int WRITE_COUNT = 20_000;

    public static void main(String[] arguments) throws Exception {
        try (FileChannel wal = openFile(Path.of(arguments[0]), com.sun.nio.file.ExtendedOpenOption.DIRECT);
                FileChannel proof = openFile(Path.of("/dev/shm"), StandardOpenOption.READ)) {
            ByteBuffer frame = ByteBuffer.allocateDirect(8192).alignedSlice(4096), content = ByteBuffer.allocate(508);
            for (int round = 0; round < 3; round++) {
                long[] walNanos = new long[WRITE_COUNT], proofNanos = new long[WRITE_COUNT];
                for (int index = 0; index < WRITE_COUNT; index++) {
                    long startNanos = System.nanoTime();
                    wal.write(frame.clear().limit(4096), 0);
                    wal.force(false);
                    long syncedNanos = System.nanoTime();
                    proof.write(content.clear().putLong(0, index), 0);
                    proofNanos[index] = System.nanoTime() - syncedNanos;
                    walNanos[index] = syncedNanos - startNanos;
                }
                System.out.println("WAL write and sync: " + formatQuantiles(walNanos) + "; proof: " + formatQuantiles(proofNanos));
            }
        }
    }

    static FileChannel openFile(Path directory, OpenOption option) throws Exception {
        return FileChannel.open(
                Files.createTempFile(directory, "proof-cost", ""), StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE, option);
    }

    static String formatQuantiles(long[] nanos) {
        Arrays.sort(nanos);
        return "median %.1f us, p99 %.1f us".formatted(nanos[nanos.length / 2] / 1e3, nanos[nanos.length * 99 / 100] / 1e3);
    }
}
