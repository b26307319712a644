package com.wakefield.wex.checker.history;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.util.Arrays;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Compresses the requests and reports of a history, by predicting each word from its session, symbol or partition, and
 * an answer from its request. Any message is restored exactly: a wrong prediction only takes more bytes. So the tables
 * can be small, and let their keys collide. An instance either encodes or decodes, by the same predictions.
 */
final class OrderRecordCodec {
    // A message's numbers are its words, then the halves that are split from some, then the index of its symbol.
    private static final int TIME = HistoryFormat.TIME_OFFSET / Long.BYTES;
    private static final int CLIENT = HistoryFormat.CLIENT_OFFSET / Long.BYTES;

    private static final int REQUEST_ID = toWord(RequestDecoder.requestIdEncodingOffset());
    private static final int REQUEST_ORDER_ID = toWord(RequestDecoder.orderIdEncodingOffset());
    private static final int REQUEST_FIRST_ORDER_ID = toWord(RequestDecoder.firstOrderIdEncodingOffset());
    private static final int REQUEST_SYMBOL = toWord(RequestDecoder.symbolEncodingOffset());
    private static final int REQUEST_PRICE = toWord(RequestDecoder.priceEncodingOffset());
    private static final int REQUEST_ACTION = toWord(RequestDecoder.actionEncodingOffset());
    private static final int REQUEST_WORD_COUNT = REQUEST_ACTION + 1;
    private static final int REQUEST_QUANTITY = REQUEST_WORD_COUNT;
    private static final int REQUEST_SYMBOL_INDEX = REQUEST_QUANTITY + 1;

    private static final int REPORT_TYPE = toWord(ReportDecoder.reportTypeEncodingOffset());
    private static final int REPORT_SEQUENCE = toWord(ReportDecoder.reportSequenceEncodingOffset());
    private static final int ANSWERED_ID = toWord(ReportDecoder.requestIdEncodingOffset());
    private static final int ORDER_ID = toWord(ReportDecoder.orderIdEncodingOffset());
    private static final int FIRST_ORDER_ID = toWord(ReportDecoder.firstOrderIdEncodingOffset());
    private static final int PREVIOUS_ORDER_ID = toWord(ReportDecoder.previousOrderIdEncodingOffset());
    private static final int EXCHANGE_ORDER_ID = toWord(ReportDecoder.exchangeOrderIdEncodingOffset());
    private static final int MATCH_ID = toWord(ReportDecoder.matchIdEncodingOffset());
    private static final int SYMBOL = toWord(ReportDecoder.symbolEncodingOffset());
    private static final int SYMBOL_SEQUENCE = toWord(ReportDecoder.symbolSequenceEncodingOffset());
    private static final int TIMESTAMP = toWord(ReportDecoder.timestampNsEncodingOffset());
    private static final int QUANTITIES = toWord(ReportDecoder.quantityEncodingOffset());
    private static final int PRICE = toWord(ReportDecoder.priceEncodingOffset());
    private static final int REPORT_WORD_COUNT = PRICE + 1;
    private static final int SESSION = REPORT_WORD_COUNT;
    private static final int QUEUED_US = SESSION + 1;
    private static final int PARTITION = QUEUED_US + 1;
    private static final int SYMBOL_INDEX = PARTITION + 1;

    private static final long WORDS_BASE_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);
    private static final int SYMBOL_INDEX_BITS = 13;
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

    // The entries of the other tables, all powers of 2.
    private static final int SESSION_COUNT = 1024;
    private static final int PARTITION_COUNT = 8;
    private static final int REQUEST_COUNT = 4096;

    /** Spreads the sessions' consecutive request IDs over their table. */
    private static final int SESSION_STRIDE = 1567;

    private final boolean encodes;
    private final long[] numbers = new long[SparseNumbers.MAX_COUNT];
    private final Symbol[] symbols = new Symbol[1 << SYMBOL_INDEX_BITS];
    private final Session[] sessions = new Session[SESSION_COUNT];
    private final Partition[] partitions = new Partition[PARTITION_COUNT];
    private final Request[] requests = new Request[REQUEST_COUNT];

    /** Stands for the request of a fill, which answers none. */
    private final Request noRequest = new Request();

    private long requestTimeNs;
    private long reportTimeNs;
    private long reportSession;
    private long reportPartition;
    private long queuedUs;

    private static final class Symbol {
        long name;
        long sequence;
        int price;
    }

    private static final class Session {
        final long[] reportSequences = new long[PARTITION_COUNT];
        final long[] answeredIds = new long[PARTITION_COUNT];
        long requestId;
        long orderId;
    }

    private static final class Partition {
        long exchangeOrderId;
        long matchId;
        long timestampNs;
    }

    private static final class Request {
        long orderId;
        long firstOrderId;
        int symbolIndex;
        int price;
        int quantity;
    }

    OrderRecordCodec(boolean encodes) {
        this.encodes = encodes;
        Arrays.setAll(symbols, unused -> new Symbol());
        Arrays.setAll(sessions, unused -> new Session());
        Arrays.setAll(partitions, unused -> new Partition());
        Arrays.setAll(requests, unused -> new Request());
    }

    static boolean supportsType(int type) {
        return type == HistoryFormat.REQUEST || type == HistoryFormat.REPORT;
    }

    /** Encodes the message at {@code messageOffset}, and returns its encoded length. */
    int encodeMessage(int type, UnsafeBuffer message, int messageOffset, UnsafeBuffer encoded, int encodedOffset) {
        if (type == HistoryFormat.REQUEST) {
            readWords(message, messageOffset, REQUEST_WORD_COUNT);
            splitNumber(REQUEST_PRICE, Integer.SIZE, REQUEST_QUANTITY);
            numbers[REQUEST_SYMBOL_INDEX] = hashSymbol(numbers[REQUEST_SYMBOL]);
            codeRequest();
            return SparseNumbers.encodeNumbers(numbers, REQUEST_SYMBOL_INDEX + 1, encoded, encodedOffset);
        }
        readWords(message, messageOffset, REPORT_WORD_COUNT);
        splitNumber(REPORT_TYPE, Integer.SIZE, SESSION);
        splitNumber(PRICE, Integer.SIZE, QUEUED_US);
        splitNumber(QUEUED_US, Short.SIZE, PARTITION);
        numbers[SYMBOL_INDEX] = hashSymbol(numbers[SYMBOL]);
        codeReport();
        return SparseNumbers.encodeNumbers(numbers, SYMBOL_INDEX + 1, encoded, encodedOffset);
    }

    /** Decodes a message to the start of {@code message}, and returns its encoded length. */
    int decodeMessage(int type, UnsafeBuffer encoded, int encodedOffset, UnsafeBuffer message) {
        if (type == HistoryFormat.REQUEST) {
            int length = SparseNumbers.decodeNumbers(encoded, encodedOffset, numbers, REQUEST_SYMBOL_INDEX + 1);
            codeRequest();
            joinNumbers(REQUEST_PRICE, Integer.SIZE, REQUEST_QUANTITY);
            writeWords(message, REQUEST_WORD_COUNT);
            return length;
        }
        int length = SparseNumbers.decodeNumbers(encoded, encodedOffset, numbers, SYMBOL_INDEX + 1);
        codeReport();
        joinNumbers(QUEUED_US, Short.SIZE, PARTITION);
        joinNumbers(PRICE, Integer.SIZE, QUEUED_US);
        joinNumbers(REPORT_TYPE, Integer.SIZE, SESSION);
        writeWords(message, REPORT_WORD_COUNT);
        return length;
    }

    private void codeRequest() {
        requestTimeNs = codeNumber(TIME, requestTimeNs);
        int sessionId = (int) numbers[CLIENT];
        Session session = sessions[sessionId & (SESSION_COUNT - 1)];
        session.requestId = codeNumber(REQUEST_ID, session.requestId + 1);
        Request request = getRequest(sessionId, session.requestId);
        request.symbolIndex = (int) numbers[REQUEST_SYMBOL_INDEX];
        request.quantity = (int) numbers[REQUEST_QUANTITY];
        Symbol symbol = codeSymbol(REQUEST_SYMBOL, request.symbolIndex);

        int action = (byte) numbers[REQUEST_ACTION];
        request.firstOrderId = codeNumber(REQUEST_FIRST_ORDER_ID, action == Action.ENTER.value() ? 0 : session.orderId);
        if (action == Action.CANCEL.value()) {
            request.orderId = request.firstOrderId;
            request.price = symbol.price;
        } else {
            session.orderId = codeNumber(REQUEST_ORDER_ID, session.orderId + 1);
            symbol.price = (int) codeNumber(REQUEST_PRICE, symbol.price);
            request.orderId = session.orderId;
            request.price = symbol.price;
        }
    }

    private void codeReport() {
        reportTimeNs = codeNumber(TIME, reportTimeNs);
        reportSession = codeNumber(SESSION, reportSession);
        reportPartition = codeNumber(PARTITION, reportPartition);
        queuedUs = codeNumber(QUEUED_US, queuedUs);
        Session session = sessions[(int) reportSession & (SESSION_COUNT - 1)];
        int partitionIndex = (int) reportPartition & (PARTITION_COUNT - 1);
        Partition partition = partitions[partitionIndex];
        partition.timestampNs = codeNumber(TIMESTAMP, partition.timestampNs);
        codeCounter(REPORT_SEQUENCE, session.reportSequences, partitionIndex);

        int type = (byte) numbers[REPORT_TYPE];
        Request request = noRequest;
        if (type == ReportType.FILLED.value()) {
            partition.matchId = codeNumber(MATCH_ID, partition.matchId);
            request.orderId = session.orderId;
        } else {
            request = getRequest((int) reportSession, codeCounter(ANSWERED_ID, session.answeredIds, partitionIndex));
        }
        codeOrderFields(type, request, partition);
    }

    private void codeOrderFields(int type, Request request, Partition partition) {
        long orderId = codeNumber(ORDER_ID, request.orderId);
        long firstOrderId = codeNumber(FIRST_ORDER_ID, request.firstOrderId == 0 ? orderId : request.firstOrderId);
        Symbol symbol = codeSymbol(SYMBOL, (int) codeNumber(SYMBOL_INDEX, request.symbolIndex));
        codeNumber(PRICE, request.price);
        if (type == ReportType.ACCEPTED.value() || type == ReportType.REPLACED.value()) {
            codeNumber(PREVIOUS_ORDER_ID, type == ReportType.REPLACED.value() ? firstOrderId : 0);
            codeNumber(QUANTITIES, ((long) request.quantity << Integer.SIZE) | request.quantity);
            partition.exchangeOrderId = codeNumber(EXCHANGE_ORDER_ID, partition.exchangeOrderId + 1);
            symbol.sequence = codeNumber(SYMBOL_SEQUENCE, symbol.sequence + 1);
        } else if (type == ReportType.CANCELED.value() || type == ReportType.FILLED.value()) {
            codeNumber(EXCHANGE_ORDER_ID, partition.exchangeOrderId);
            symbol.sequence = codeNumber(SYMBOL_SEQUENCE, symbol.sequence + 1);
        }
    }

    private Symbol codeSymbol(int index, int symbolIndex) {
        Symbol symbol = symbols[symbolIndex & (symbols.length - 1)];
        symbol.name = codeNumber(index, symbol.name);
        return symbol;
    }

    /** Codes a number that is either 0 or near the last one that was not. */
    private long codeCounter(int index, long[] counters, int counterIndex) {
        long value = codeNumber(index, counters[counterIndex] + 1);
        if (value != 0) {
            counters[counterIndex] = value;
        }
        return value;
    }

    /** Replaces a number by its difference from {@code prediction}, or the reverse. Returns the number. */
    private long codeNumber(int index, long prediction) {
        long input = numbers[index];
        numbers[index] = encodes ? input - prediction : input + prediction;
        return encodes ? input : input + prediction;
    }

    private void splitNumber(int index, int lowBitCount, int highIndex) {
        numbers[highIndex] = numbers[index] >>> lowBitCount;
        numbers[index] &= ~(-1L << lowBitCount);
    }

    private void joinNumbers(int index, int lowBitCount, int highIndex) {
        numbers[index] |= numbers[highIndex] << lowBitCount;
    }

    private void readWords(UnsafeBuffer message, int offset, int wordCount) {
        message.boundsCheck(offset, wordCount * Long.BYTES);
        UnsafeApi.copyMemory(
                message.byteArray(),
                message.addressOffset() + offset,
                numbers,
                WORDS_BASE_OFFSET,
                (long) wordCount * Long.BYTES);
    }

    private void writeWords(UnsafeBuffer message, int wordCount) {
        for (int index = 0; index < wordCount; index++) {
            message.putLong(index * Long.BYTES, numbers[index], LITTLE_ENDIAN);
        }
    }

    private Request getRequest(int sessionId, long requestId) {
        return requests[(sessionId * SESSION_STRIDE + (int) requestId) & (REQUEST_COUNT - 1)];
    }

    private static long hashSymbol(long symbol) {
        return (symbol * HASH_MULTIPLIER) >>> (Long.SIZE - SYMBOL_INDEX_BITS);
    }

    private static int toWord(int fieldOffset) {
        return (HistoryFormat.BODY_OFFSET + fieldOffset) / Long.BYTES;
    }
}
