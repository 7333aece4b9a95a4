package io.epochlog.metadata;

/** R16: identifies an image, also among the histories that rollbacks of the controllers create. */
public record ImageStamp(long index, ActivationStamp activation) {
    public ImageStamp omitAncestors() {
        return new ImageStamp(index, activation.omitAncestors());
    }
}
