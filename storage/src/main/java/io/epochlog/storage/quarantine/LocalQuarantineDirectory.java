package io.epochlog.storage.quarantine;

import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.api.QuarantineDirectory;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** The {@link QuarantineDirectory} of a running store, which reads on the maintenance thread. */
public final class LocalQuarantineDirectory implements QuarantineDirectory {
    private static final int MAX_READ_BYTES = 1 << 20;

    private final StoreContext context;

    public LocalQuarantineDirectory(StoreContext context) {
        this.context = context;
    }

    @Override
    public void listFileNames(Consumer<List<String>> onSuccess, Consumer<IOException> onFailure) {
        runInBackground(() -> context.disk().listDirectory(DataDirectory.QUARANTINE), onSuccess, onFailure);
    }

    @Override
    public void readFile(
            String fileName, long position, Consumer<FileRange> onSuccess, Consumer<IOException> onFailure) {
        if (!fileName.matches("\\w[\\w.-]{0,254}") || position < 0) {
            onFailure.accept(new IOException(
                    "the name is not that of a quarantined file, or position=" + position + " is negative"));
            return;
        }
        runInBackground(
                () -> {
                    try (DiskFile file =
                            context.disk().openForReading(DataDirectory.QUARANTINE + "/" + fileName, false)) {
                        long sizeBytes = file.getSize();
                        ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(sizeBytes - position, 0, MAX_READ_BYTES));
                        file.read(bytes, Math.min(position, sizeBytes));
                        return new FileRange(sizeBytes, bytes.flip());
                    }
                },
                onSuccess,
                onFailure);
    }

    private <T> void runInBackground(
            StoreContext.WriteTask<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
        context.threads().getMaintenanceThread().execute(() -> {
            try {
                T result = task.run();
                context.loop().execute(() -> onSuccess.accept(result));
            } catch (IOException e) {
                context.loop().execute(() -> onFailure.accept(e));
            }
        });
    }
}
