package io.epochlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private final MemoryAccount account = new MemoryAccount(100);
    private final List<MemoryAccount.Reservation> reservations = new ArrayList<>();
    private final List<Integer> grantedIndexes = new ArrayList<>();

    @Test
    void grantsInOrderWithinLimitAndOversizedReservationAlone() {
        reserveBytes(50, 50, 400, 1);
        List<Integer> grantedCounts = new ArrayList<>(List.of(grantedIndexes.size()));
        for (int index = 0; index < 3; index++) {
            reservations.get(index).releaseBytes();
            grantedCounts.add(grantedIndexes.size());
        }
        assertThat(grantedCounts).containsExactly(2, 2, 3, 4);
    }

    @Test
    void skipsCancelledReservationAndIgnoresRepeatedRelease() {
        reserveBytes(50, 50, 50, 50, 50);
        reservations.get(2).releaseBytes();
        reservations.get(0).releaseBytes();
        reservations.get(0).releaseBytes();
        assertThat(grantedIndexes).containsExactly(0, 1, 3);
        assertThat(account.getUsedBytes()).isEqualTo(100);
        assertThat(account.getReservationCount()).isEqualTo(3);
    }

    @Test
    void grantsOnceAddedBytesAreFreed() {
        account.addBytes(120);
        reserveBytes(50);
        account.addBytes(-69);
        assertThat(grantedIndexes).isEmpty();
        account.addBytes(-1);
        assertThat(grantedIndexes).containsExactly(0);
    }

    private void reserveBytes(int... sizes) {
        for (int sizeBytes : sizes) {
            int index = reservations.size();
            reservations.add(account.reserveBytes(sizeBytes, _ -> grantedIndexes.add(index)));
        }
    }
}
