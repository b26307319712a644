package com.wakefield.wex.benchmarks.matcher;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import exchange.core2.collections.objpool.ObjectsPool;
import exchange.core2.core.common.CoreSymbolSpecification;
import exchange.core2.core.common.MatcherEventType;
import exchange.core2.core.common.MatcherTradeEvent;
import exchange.core2.core.common.OrderAction;
import exchange.core2.core.common.OrderType;
import exchange.core2.core.common.SymbolType;
import exchange.core2.core.common.cmd.CommandResultCode;
import exchange.core2.core.common.cmd.OrderCommand;
import exchange.core2.core.common.cmd.OrderCommandType;
import exchange.core2.core.common.config.LoggingConfiguration;
import exchange.core2.core.orderbook.IOrderBook;
import exchange.core2.core.orderbook.OrderBookDirectImpl;
import exchange.core2.core.orderbook.OrderBookEventsHelper;
import java.util.Arrays;
import java.util.Map;

/**
 * exchange-core's books alone, without its pipeline or risk checks, with the pool sizes of its MatchingEngineRouter.
 */
final class ExchangeCoreTarget implements BenchmarkTarget {
    private final OrderInputDecoder orderInput = new OrderInputDecoder();
    private final OrderCommand[] commands = new OrderCommand[BATCH_SIZE];
    private final IOrderBook[] books;
    private int commandCount;
    private long tradeDigest;

    ExchangeCoreTarget(Scenario scenario) {
        ObjectsPool pool = new ObjectsPool(Map.of(
                ObjectsPool.DIRECT_ORDER, 1024 * 1024,
                ObjectsPool.DIRECT_BUCKET, 1024 * 64,
                ObjectsPool.ART_NODE_4, 1024 * 32,
                ObjectsPool.ART_NODE_16, 1024 * 16,
                ObjectsPool.ART_NODE_48, 1024 * 8,
                ObjectsPool.ART_NODE_256, 1024 * 4));
        books = new IOrderBook[scenario.symbolCount + 1];
        Arrays.setAll(books, symbol -> createBook(symbol, pool));
        Arrays.setAll(commands, index -> new OrderCommand());
    }

    @Override
    public void onInput(long timestampNs, Frame input) {
        RequestDecoder request = input.decode(orderInput).request();
        OrderCommand command = commands[commandCount++];
        command.command = switch (request.action()) {
            case ENTER -> OrderCommandType.PLACE_ORDER;
            case REPLACE -> OrderCommandType.MOVE_ORDER;
            case CANCEL -> OrderCommandType.CANCEL_ORDER;
            default -> throw new IllegalArgumentException("exchange-core has no action " + request.action());
        };
        command.orderId = request.requestId();
        command.uid = orderInput.session();
        command.symbol = (int) request.symbol();
        command.price = request.price();
        command.size = request.quantity();
        command.action = request.side() == Side.BUY ? OrderAction.BID : OrderAction.ASK;
        command.orderType = request.timeInForce() == TimeInForce.IOC ? OrderType.IOC : OrderType.GTC;
        command.resultCode = CommandResultCode.VALID_FOR_MATCHING_ENGINE;
    }

    @Override
    public long executeBatch() {
        for (int index = 0; index < commandCount; index++) {
            OrderCommand command = commands[index];
            command.resultCode = IOrderBook.processCommand(books[command.symbol], command);
            for (MatcherTradeEvent event = command.matcherEvent; event != null; event = event.nextEvent) {
                if (event.eventType == MatcherEventType.TRADE) {
                    tradeDigest = BenchmarkTarget.addTrade(tradeDigest, event.matchedOrderUid, event.price, event.size);
                }
            }
            command.matcherEvent = null;
        }
        commandCount = 0;
        return tradeDigest;
    }

    private static IOrderBook createBook(int symbol, ObjectsPool pool) {
        CoreSymbolSpecification specification = CoreSymbolSpecification.builder()
                .symbolId(symbol)
                .type(SymbolType.FUTURES_CONTRACT)
                .build();
        return new OrderBookDirectImpl(
                specification, pool, OrderBookEventsHelper.NON_POOLED_EVENTS_HELPER, LoggingConfiguration.DEFAULT);
    }
}
