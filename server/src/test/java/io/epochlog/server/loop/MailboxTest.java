package io.epochlog.server.loop;

import static io.epochlog.server.LoopFixture.callOnLoop;
import static io.epochlog.server.LoopFixture.runOnLoop;
import static io.epochlog.server.LoopFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.Mailbox;
import io.epochlog.server.LoopFixture;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MailboxTest {
    private static final int MAX_COST = 768;
    private static final int TASKS_PER_PHASE = 50;

    private final LoopFixture fixture = new LoopFixture();
    private final IoLoop source = fixture.startLoop(Transport.selectDefault());
    private final IoLoop target = fixture.startLoop(Transport.selectDefault());
    private final Mailbox mailbox = new Mailbox(source, target, MAX_COST);
    private final CompletableFuture<Boolean> targetReleased = new CompletableFuture<>();
    private final BlockingQueue<Integer> completedIndexes = new LinkedBlockingQueue<>();
    private final BlockingQueue<Boolean> fullAtRetry = new LinkedBlockingQueue<>();

    @AfterEach
    void stopLoops() throws InterruptedException {
        targetReleased.complete(true);
        fixture.stopLoops();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 10 * MAX_COST})
    void fillsByCostAndResumesOnceTheTargetHasCaughtUp(int batchCost) throws InterruptedException {
        target.execute(targetReleased::join);
        int batchCount = Math.ceilDiv(MAX_COST, batchCost);
        for (int index = 0; index < batchCount; index++) {
            assertThat(callOnLoop(source, mailbox::isFull)).isFalse();
            submitBatch(index, batchCost);
        }
        assertThat(callOnLoop(source, () -> mailbox.deferIfFull(() -> fullAtRetry.add(mailbox.isFull()))))
                .isTrue();
        assertThat(fullAtRetry).isEmpty();

        targetReleased.complete(true);

        assertThat(takeNext(fullAtRetry)).isFalse();
        for (int index = 0; index < batchCount; index++) {
            assertThat(takeNext(completedIndexes)).isEqualTo(index);
        }
    }

    @Test
    void loopsThatSaturateEachOtherGetEveryReplyInOrderWithinTheLimit() {
        Mailbox reverseMailbox = new Mailbox(target, source, MAX_COST);
        Sender forward = new Sender(source, mailbox, reverseMailbox);
        Sender backward = new Sender(target, reverseMailbox, mailbox);
        source.execute(forward);
        target.execute(backward);

        assertThat(forward.maxUnhandledCount.join()).isLessThan(MAX_COST + 2 * TASKS_PER_PHASE);
        assertThat(backward.maxUnhandledCount.join()).isLessThan(MAX_COST + 2 * TASKS_PER_PHASE);
    }

    private void submitBatch(int index, int cost) {
        CompletableFuture<Boolean> flushed = new CompletableFuture<>();
        runOnLoop(source, () -> {
            mailbox.execute(() -> completedIndexes.add(index));
            mailbox.addCost(cost - 1);
            source.executeAtFlush(() -> flushed.complete(true));
        });
        flushed.join();
    }

    /** Sends requests as fast as its mailbox admits them. The receiver is slower, and replies whether or not its own mailbox is full. */
    private static final class Sender implements Runnable {
        private static final int REQUEST_COUNT = 500_000;

        final CompletableFuture<Integer> maxUnhandledCount = new CompletableFuture<>();
        private final IoLoop loop;
        private final Mailbox requests;
        private final Mailbox replies;
        private final AtomicInteger handledCount = new AtomicInteger();
        private int sentCount;
        private int replyCount;
        private int maxCount;

        Sender(IoLoop loop, Mailbox requests, Mailbox replies) {
            this.loop = loop;
            this.requests = requests;
            this.replies = replies;
        }

        @Override
        public void run() {
            if (sentCount == REQUEST_COUNT || requests.deferIfFull(this)) {
                return;
            }
            for (int count = 0; count < TASKS_PER_PHASE; count++) {
                int index = sentCount++;
                requests.execute(() -> handleRequest(index));
            }
            maxCount = Math.max(maxCount, sentCount - handledCount.get());
            loop.executeAtLowPriority(this);
        }

        private void handleRequest(int index) {
            if (handledCount.incrementAndGet() % 10_000 == 0) {
                LockSupport.parkNanos(2_000_000);
            }
            replies.execute(() -> handleReply(index));
        }

        private void handleReply(int index) {
            if (index != replyCount++) {
                maxUnhandledCount.completeExceptionally(new AssertionError("index=" + index + " is out of order"));
            } else if (replyCount == REQUEST_COUNT) {
                maxUnhandledCount.complete(maxCount);
            }
        }
    }
}
