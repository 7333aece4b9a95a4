package io.epochlog.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;

class HandshakeTest {
    private static final int MAX_VERSION_POSITION = 6;

    private final Handshake offer = new Handshake(1, 3, 0, 1, 2);

    @Test
    void refusesOfferWithAnyFlippedBitInItsMaxVersion() {
        for (int bitIndex = 0; bitIndex < Short.SIZE; bitIndex++) {
            ByteBuf bytes = offer.encode();
            bytes.setShort(MAX_VERSION_POSITION, bytes.getShort(MAX_VERSION_POSITION) ^ (1 << bitIndex));

            assertThatThrownBy(() -> Handshake.readFrom(bytes)).hasMessageContaining("maxVersion");
        }
    }

    @Test
    void readsOffersWithAndWithoutCheckByte() {
        assertThat(Handshake.readFrom(offer.encode())).isEqualTo(offer);
        assertThat(Handshake.readFrom(offer.encode().setShort(MAX_VERSION_POSITION, 3)))
                .isEqualTo(offer);
    }
}
