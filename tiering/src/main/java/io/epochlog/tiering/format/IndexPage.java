package io.epochlog.tiering.format;

import java.util.List;

/** The children of an {@link IndexEntry}, in offset order and without a gap. */
public record IndexPage(List<IndexEntry> entries) {
    public static final ObjectFormat<IndexPage> FORMAT = new ObjectFormat<>(IndexPage.class);
}
