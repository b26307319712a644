package com.wakefield.wex.checker;

import static com.wakefield.wex.checker.ResultAssertions.assertViolates;
import static com.wakefield.wex.checker.ScriptedRun.ACME;
import static com.wakefield.wex.checker.ScriptedRun.BUYER;
import static com.wakefield.wex.checker.ScriptedRun.PRICE;
import static com.wakefield.wex.checker.ScriptedRun.SELLER;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.ScriptedRun.Input;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.history.BookDigest;
import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryWriter;
import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedPromisesTest {
    private static final int SUBSCRIBER = 1;
    private static final int DEPTH = 10;
    private static final long MILLISECOND_NS = 1_000_000;

    private final ScriptedRun run = new ScriptedRun();
    private final HistoryWriter writer = run.getWriter();
    private long digestAfterBid;
    private long digestAfterTrade;

    @BeforeEach
    void enterABidAndTradePartOfIt() {
        writer.recordSubscription(SUBSCRIBER, ACME, 0);
        run.processRequest(run.sendOrder(BUYER, 1, 100));
        digestAfterBid = BookDigest.hashTotals(0, 0, 0, 0) + BookDigest.hashLevel(Side.BUY, 0, PRICE, 100, 1);
        run.processRequest(run.sendOrder(SELLER, 1, 30));
        digestAfterTrade = BookDigest.hashTotals(PRICE, 30, 30, 1) + BookDigest.hashLevel(Side.BUY, 0, PRICE, 70, 1);
    }

    @Test
    void shouldPassBooksThatExisted() {
        receiveBook(0, BookDigest.hashTotals(0, 0, 0, 0), 1);
        receiveBook(1, digestAfterBid, 2);
        receiveBook(3, digestAfterTrade, 3);
        receiveBook(3, digestAfterTrade, 4);

        assertBothChecksFind();
    }

    @Test
    void shouldCatchABookThatNeverExisted() {
        receiveBook(3, digestAfterBid, 1);

        assertBothChecksFind(Promise.FEED_BOOKS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCheckEachDepthAndALaggingSubscribersBooks(boolean isWrong) {
        receiveBook(3, digestAfterTrade, 1);
        writer.recordBook(SUBSCRIBER + 1, ACME, 1, DEPTH, digestAfterBid, 2 * MILLISECOND_NS);
        writer.recordBook(SUBSCRIBER + 2, ACME, 1, 1, isWrong ? digestAfterTrade : digestAfterBid, 3 * MILLISECOND_NS);

        assertVerdict(isWrong, Promise.FEED_BOOKS);
    }

    @Test
    void shouldCatchAWrongBookOfASequenceThatAnotherSubscriberReceivedIntact() {
        receiveBook(1, digestAfterBid, 1);
        receiveBook(3, digestAfterTrade, 2);
        writer.recordBook(SUBSCRIBER + 1, ACME, 1, DEPTH, digestAfterTrade, 3 * MILLISECOND_NS);

        assertBothChecksFind(Promise.FEED_BOOKS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCheckTheBooksOfEveryHistory(boolean isWrong) {
        receiveBook(3, digestAfterTrade, 1);
        MemoryHistory other = new MemoryHistory("other");
        try (HistoryWriter otherWriter = other.getWriter()) {
            otherWriter.recordBook(SUBSCRIBER + 1, ACME, 3, DEPTH, isWrong ? digestAfterBid : digestAfterTrade, 0);
        }
        List<Input> journal = run.copyJournal();
        List<History> histories = new ArrayList<>(run.finishHistories());
        histories.add(other);

        assertViolates(
                Checker.check(histories, ScriptedRun.createReplicas(List.of(journal, journal, journal)), Runnable::run),
                isWrong ? new Promise[] {Promise.FEED_BOOKS} : new Promise[0]);
    }

    @Test
    void shouldCatchAWrongBookFromBeforeAPreventedSelfTrade() {
        receiveBook(3, digestAfterBid, 1);
        run.processRequest(run.sendSelfTrade(2));

        assertBothChecksFind(Promise.FEED_BOOKS);
    }

    @Test
    void shouldPassTheBookThatAPreventedSelfTradeLeaves() {
        run.processRequest(run.sendSelfTrade(2));
        receiveBook(6, BookDigest.hashTotals(PRICE, 30, 30, 1), 1);

        assertBothChecksFind();
    }

    @Test
    void shouldCatchABookFromTheMiddleOfAnInput() {
        receiveBook(2, digestAfterBid, 1);

        assertBothChecksFind(Promise.FEED_BOOKS);
    }

    @Test
    void shouldCatchABookThatIsAheadOfTheJournal() {
        receiveBook(4, digestAfterTrade, 1);

        assertViolates(run.checkWithJournals(), Promise.FEED_BOOKS);
    }

    @Test
    void shouldCatchAFeedThatGoesBackwards() {
        receiveBook(3, digestAfterTrade, 1);
        receiveBook(1, digestAfterBid, 2);

        assertBothChecksFind(Promise.FEED_ORDER);
    }

    @Test
    void shouldPassAFeedThatCatchesUpAtTheDeadline() {
        writer.recordLoadEased(10 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 1_010);
        writer.recordReadingStopped(SUBSCRIBER, 5_000 * MILLISECOND_NS);

        assertBothChecksFind();
    }

    @Test
    void shouldCatchAFeedThatCatchesUpLate() {
        receiveBook(1, digestAfterBid, 1);
        writer.recordLoadEased(10 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 1_011);

        assertBothChecksFind(Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldCatchAFeedThatNeverDeliversABook() {
        writer.recordLoadEased(10 * MILLISECOND_NS);
        writer.recordReadingStopped(SUBSCRIBER, 2_000 * MILLISECOND_NS);

        assertBothChecksFind(Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldTimeAPausedSubscriberFromWhenItResumes() {
        writer.recordCatchUpAllowance(SUBSCRIBER, 500 * MILLISECOND_NS, 0);
        writer.recordLoadEased(10 * MILLISECOND_NS);
        writer.recordReadingStopped(SUBSCRIBER, 20 * MILLISECOND_NS);
        writer.recordReadingResumed(SUBSCRIBER, 5_000 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 6_400);

        assertBothChecksFind();
    }

    @Test
    void shouldCatchAFeedThatIsLateAfterAPause() {
        writer.recordReadingStopped(SUBSCRIBER, 0);
        writer.recordReadingResumed(SUBSCRIBER, 5_000 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 6_400);

        assertBothChecksFind(Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldPassAFeedThatCatchesUpOneSecondAfterAnOutage() {
        pauseReading(0, 2_000);
        receiveBook(3, digestAfterTrade, 9_000);

        assertViolates(checkWithNextEntries(2, 8_000));
    }

    @Test
    void shouldCountADeadlineThatAnOutagePostponed() {
        pauseReading(0, 2_000);
        receiveBook(3, digestAfterTrade, 9_000);

        assertThat(checkWithNextEntries(2, 8_000).omissions())
                .anyMatch(line -> line.matches("catch-up deadlines .*: 1"));
    }

    @Test
    void shouldCatchAFeedThatIsLateAfterAnOutage() {
        pauseReading(0, 2_000);
        receiveBook(3, digestAfterTrade, 9_001);

        assertViolates(checkWithNextEntries(2, 8_000), Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldExtendAnOutageUntilTheNewEpochIsSaved() {
        pauseReading(0, 2_000);
        receiveBook(3, digestAfterTrade, 9_000);

        assertViolates(checkWithNextEntries(2, 5_000, 8_000));
    }

    @Test
    void shouldNotExtendAnOutageToALaterEmptyEntry() {
        pauseReading(0, 2_000);
        receiveBook(3, digestAfterTrade, 9_001);

        assertViolates(checkWithNextEntries(2, 5_000, 8_000, 8_500), Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldCatchAFeedThatAdvancesButStaysStaleAfterAnOutage() {
        pauseReading(0, 2_000);
        receiveBook(1, digestAfterBid, 8_100);

        assertViolates(checkWithNextEntries(2, 8_000), Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldCatchOneLateSubscriberOfTwoAfterAnOutage() {
        writer.recordSubscription(SUBSCRIBER + 1, ACME, 0);
        writer.recordLoadEased(2_000 * MILLISECOND_NS);
        writer.recordBook(SUBSCRIBER + 1, ACME, 3, DEPTH, digestAfterTrade, 8_100 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 9_001);

        assertViolates(checkWithNextEntries(2, 8_000), Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldPassASubscriberThatPausesAgainDuringAnOutage() {
        pauseReading(0, 2_000);
        pauseReading(7_000, 12_000);
        receiveBook(3, digestAfterTrade, 12_100);

        assertViolates(checkWithNextEntries(2, 8_000));
    }

    @Test
    void shouldCountAPauseAsAnOutageIfThePrimaryWroteAnEntryBeforeItSteppedDown() {
        pauseReading(0, 2_000);
        receiveBook(3, digestAfterTrade, 9_000);

        assertViolates(checkWithInputs(
                Input.createEmpty(1, 7_950 * MILLISECOND_NS), Input.createEmpty(2, 8_000 * MILLISECOND_NS)));
    }

    @Test
    void shouldKeepTheDeadlineIfThePrimaryWorkedAgainBeforeTheElection() {
        pauseReading(0, 2_000);
        receiveBook(3, digestAfterTrade, 9_000);

        assertViolates(
                checkWithInputs(
                        Input.createEmpty(1, 7_500 * MILLISECOND_NS),
                        Input.createEmpty(1, 7_950 * MILLISECOND_NS),
                        Input.createEmpty(2, 8_000 * MILLISECOND_NS)),
                Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldKeepTheDeadlineDuringAnOrdinaryFailover() {
        pauseReading(0, 10);
        receiveBook(3, digestAfterTrade, 1_011);

        assertViolates(checkWithNextEntries(2, 999), Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldKeepTheDeadlineWhileAPrimaryIsIdle() {
        pauseReading(0, 2_000);
        receiveBook(3, digestAfterTrade, 3_001);

        assertViolates(checkWithNextEntries(1, 8_000), Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldCatchALateBookDespiteAnElectionAfterTheRun() {
        writer.recordLoadEased(10 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 1_100);
        writer.recordReadingStopped(SUBSCRIBER, 1_200 * MILLISECOND_NS);

        assertViolates(checkWithNextEntries(2, 8_000), Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldCatchAStaleFeedDespiteAnElectionAfterTheRun() {
        writer.recordLoadEased(10 * MILLISECOND_NS);
        writer.recordReadingStopped(SUBSCRIBER, 2_000 * MILLISECOND_NS);

        assertViolates(checkWithNextEntries(2, 8_000), Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldCatchAnOldBookThatIsNotMarkedStale() {
        receiveCurrentBook(SUBSCRIBER, 1, digestAfterBid, 1);
        receiveBook(3, digestAfterTrade, 2_002);

        assertBothChecksFind(Promise.FEED_STALE_MARK);
    }

    @Test
    void shouldPassAnOldBookThatIsMarkedStaleInTime() {
        receiveCurrentBook(SUBSCRIBER, 1, digestAfterBid, 1);
        writer.recordStaleMark(SUBSCRIBER, ACME, true, 2_000 * MILLISECOND_NS);
        receiveCurrentBook(SUBSCRIBER, 3, digestAfterTrade, 9_000);

        assertBothChecksFind();
    }

    @Test
    void shouldNotRequireAStaleMarkWhileTheSubscriberIsPaused() {
        receiveCurrentBook(SUBSCRIBER, 1, digestAfterBid, 1);
        pauseReading(1_500, 9_000);
        receiveBook(3, digestAfterTrade, 9_100);

        assertBothChecksFind();
    }

    @Test
    void shouldRequireAStaleMarkDuringAnOutage() {
        receiveCurrentBook(SUBSCRIBER, 1, digestAfterBid, 1);
        writer.recordLoadEased(10 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 8_100);

        assertViolates(checkWithNextEntries(2, 8_000), Promise.FEED_CATCH_UP, Promise.FEED_STALE_MARK);
    }

    @Test
    void shouldKeepTheDeadlineInAnIdlePeriodBeforeAFailure() {
        receiveCurrentBook(SUBSCRIBER + 1, 3, digestAfterTrade, 1);
        pauseReading(1, 2_000);
        writer.recordStaleMark(SUBSCRIBER + 1, ACME, true, 7_500 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 8_100);

        assertViolates(checkWithNextEntries(2, 8_000), Promise.FEED_CATCH_UP);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldPostponeADeadlineByExactlyTheUnreadTime(boolean isLate) {
        writer.recordLoadEased(10 * MILLISECOND_NS);
        writer.recordRecorderPaused(400 * MILLISECOND_NS, 1_100 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, isLate ? 1_411 : 1_410);

        assertThat(run.checkWithJournals().toString()).containsPattern("Not checked: milliseconds .*: 400");
        assertBothChecksFind(isLate ? new Promise[] {Promise.FEED_CATCH_UP} : new Promise[0]);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldExcuseAResumedSubscriberOnlyByAnInjectedOutageBeforeItsDeadline(boolean isLate) {
        pauseReading(0, 2_000);
        writer.recordInjectedOutage((isLate ? 3_001 : 3_000) * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 9_000);

        assertBothChecksFind(isLate ? new Promise[] {Promise.FEED_CATCH_UP} : new Promise[0]);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldAddUpTheUnreadTimesBeforeThePostponedDeadline(boolean isLate) {
        writer.recordRecorderPaused(5 * MILLISECOND_NS, 9 * MILLISECOND_NS);
        writer.recordLoadEased(10 * MILLISECOND_NS);
        writer.recordRecorderPaused(200 * MILLISECOND_NS, 300 * MILLISECOND_NS);
        writer.recordRecorderPaused(200 * MILLISECOND_NS, 1_300 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, isLate ? 1_411 : 1_410);

        assertVerdict(isLate, Promise.FEED_CATCH_UP);
    }

    @ParameterizedTest
    @CsvSource({"1000,false", "1001,true"})
    void shouldNotCallACatchUpCleanThatWasUnreadForOverASecond(long unreadMs, boolean isUnproved) {
        writer.recordLoadEased(10 * MILLISECOND_NS);
        writer.recordRecorderPaused(unreadMs * MILLISECOND_NS, (100 + unreadMs) * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 101 + unreadMs);

        assertVerdict(isUnproved, Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldNotCallACatchUpCleanThatBeganInALongUnreadPeriod() {
        writer.recordRecorderPaused(2_995 * MILLISECOND_NS, 3_000 * MILLISECOND_NS);
        writer.recordLoadEased(10 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 3_001);

        assertVerdict(true, Promise.FEED_CATCH_UP);
    }

    @Test
    void shouldNotExcuseALateBookByUnreadTimeAfterItsDeadline() {
        writer.recordLoadEased(10 * MILLISECOND_NS);
        writer.recordRecorderPaused(200 * MILLISECOND_NS, 1_211 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 1_211);

        assertVerdict(true, Promise.FEED_CATCH_UP);
    }

    @ParameterizedTest
    @CsvSource({"900,false", "900,true", "1010,false", "1010,true"})
    void shouldStartTheSecondWhenTheThreadReadsIfLoadEasedBefore(long pauseEndMs, boolean isLate) {
        writer.recordRecorderPaused((pauseEndMs - 5) * MILLISECOND_NS, pauseEndMs * MILLISECOND_NS);
        writer.recordLoadEased(10 * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, pauseEndMs + (isLate ? 1_001 : 1_000));

        assertVerdict(isLate, Promise.FEED_CATCH_UP);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRequireABookToExpireInTimeWhileItsThreadIsPaused(boolean isLate) {
        receiveCurrentBook(SUBSCRIBER, 1, digestAfterBid, 1);
        writer.recordRecorderPaused(3_000 * MILLISECOND_NS, 4_000 * MILLISECOND_NS);
        writer.recordStaleMark(SUBSCRIBER, ACME, true, (isLate ? 2_002 : 2_000) * MILLISECOND_NS);
        receiveBook(3, digestAfterTrade, 4_500);

        assertVerdict(isLate, Promise.FEED_STALE_MARK);
    }

    private void assertVerdict(boolean isViolated, Promise promise) {
        assertBothChecksFind(isViolated ? new Promise[] {promise} : new Promise[0]);
        assertThat(run.checkWithJournals().isClean()).isEqualTo(!isViolated);
    }

    private void receiveCurrentBook(int subscriber, long symbolSequence, long digest, long timeMs) {
        writer.recordStaleMark(subscriber, ACME, false, timeMs * MILLISECOND_NS);
        writer.recordBook(subscriber, ACME, symbolSequence, DEPTH, digest, timeMs * MILLISECOND_NS);
    }

    private void pauseReading(long startMs, long endMs) {
        writer.recordReadingStopped(SUBSCRIBER, startMs * MILLISECOND_NS);
        writer.recordReadingResumed(SUBSCRIBER, endMs * MILLISECOND_NS);
    }

    /** Checks against journals in which empty entries follow the trade, which is in epoch 1 at time 0. */
    private CheckResult checkWithNextEntries(long epoch, long... timesMs) {
        return checkWithInputs(LongStream.of(timesMs)
                .mapToObj(timeMs -> Input.createEmpty(epoch, timeMs * MILLISECOND_NS))
                .toArray(Input[]::new));
    }

    private CheckResult checkWithInputs(Input... inputs) {
        List<Input> journal = run.copyJournal();
        journal.addAll(List.of(inputs));
        return Checker.check(
                run.finishHistories(), ScriptedRun.createReplicas(List.of(journal, journal, journal)), Runnable::run);
    }

    private void receiveBook(long symbolSequence, long digest, long timeMs) {
        writer.recordBook(SUBSCRIBER, ACME, symbolSequence, DEPTH, digest, timeMs * MILLISECOND_NS);
    }

    private void assertBothChecksFind(Promise... expected) {
        assertViolates(run.checkWithJournals(), expected);
        assertViolates(run.checkWithoutJournals(), expected);
    }
}
