package io.epochlog.replication.follower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TruncationSearchTest {
    @Test
    void findsTheLongestCommonPrefixOfRandomLogs() {
        Random random = new Random(1);
        int multiRoundCount = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            List<List<Integer>> logs = generateLogs(random);
            List<Integer> follower = logs.get(random.nextInt(logs.size()));
            List<Integer> leader = logs.get(random.nextInt(logs.size()));
            int commonCount = 0;
            while (commonCount < Math.min(follower.size(), leader.size())
                    && follower.get(commonCount).equals(leader.get(commonCount))) {
                commonCount++;
            }
            TruncationSearch search = new TruncationSearch(
                    createHistory(follower), getEnd(follower).offset(), 1 + random.nextInt(3));
            while (!search.isComplete()) {
                search.applyAnswers(search.listLookupEpochs().stream()
                        .map(epoch -> createHistory(leader)
                                .findEpochEnd(epoch, getEnd(leader).offset()))
                        .toList());
            }
            assertThat(search.getResult())
                    .as("follower=%s leader=%s", follower, leader)
                    .isEqualTo(getEnd(follower.subList(0, commonCount)));
            multiRoundCount += search.getRoundCount() > 2 ? 1 : 0;
        }
        assertThat(multiRoundCount).isPositive();
    }

    @Test
    void rejectsAnImpossibleAnswer() {
        List<Integer> log = List.of(-1, 1, 1, -2, 2);
        for (List<LogPosition> answers :
                List.of(List.of(new LogPosition(3, 3)), List.of(new LogPosition(2, 1)), List.<LogPosition>of())) {
            TruncationSearch search = new TruncationSearch(createHistory(log), 3, 1);
            assertThatThrownBy(() -> search.applyAnswers(answers)).isInstanceOf(MalformedDataException.class);
        }
    }

    /** Each epoch extends a prefix of an earlier log. Entry -e starts epoch e, and entry e is a record of it. */
    private static List<List<Integer>> generateLogs(Random random) {
        List<List<Integer>> logs = new ArrayList<>(List.of(List.of()));
        for (int epoch = 1; epoch <= 10; epoch++) {
            List<Integer> parent = logs.get(Math.max(0, logs.size() - 1 - random.nextInt(3)));
            List<Integer> log = new ArrayList<>(parent.subList(0, Math.max(0, parent.size() - random.nextInt(3))));
            log.add(-epoch);
            log.addAll(Collections.nCopies(random.nextInt(4), epoch));
            logs.add(log);
        }
        return logs;
    }

    private static EpochHistory createHistory(List<Integer> log) {
        EpochHistory history = new EpochHistory();
        for (int index = 0; index < log.size(); index++) {
            if (log.get(index) < 0) {
                history.addEntry(new EpochEntry(
                        -log.get(index), getEnd(log.subList(0, index)).offset()));
            }
        }
        return history;
    }

    private static LogPosition getEnd(List<Integer> log) {
        return new LogPosition(
                log.isEmpty() ? -1 : Math.abs(log.getLast()),
                log.stream().filter(entry -> entry > 0).count());
    }
}
