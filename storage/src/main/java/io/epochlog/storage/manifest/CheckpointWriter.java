package io.epochlog.storage.manifest;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.file.DataDirectory;
import java.io.IOException;

/** Makes a checkpoint durable in the format of its feature version. One thread at a time may use it. */
public record CheckpointWriter(Disk disk, ManifestWriter manifest) {
    /** Blocks. After an {@link IOException} it can be repeated with the same checkpoint. */
    public void writeCheckpoint(Checkpoint checkpoint) throws IOException {
        if (checkpoint.featureVersion() == FeatureVersion.V1) {
            Checkpoint.FORMAT.writeFile(disk, DataDirectory.CHECKPOINT, checkpoint);
            return;
        }
        manifest.writeCheckpoint(checkpoint);
        // The last step of the migration. The old file must be gone before any file that it names is deleted.
        if (disk.exists(DataDirectory.CHECKPOINT)) {
            disk.delete(DataDirectory.CHECKPOINT);
            FileIo.syncDirectory(disk, "");
        }
    }
}
