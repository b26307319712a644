package com.wakefield.wex.matching.auction;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.matching.EngineFixture;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.util.List;

/** Runs auctions. The reference price of both symbols is $10.00. */
abstract class AuctionFixture extends EngineFixture {
    List<String> openAndRunStep() {
        sendInput(ControlInputs.encodeMarketHours(true));
        return sendInput(AuctionInputs.encodeStep());
    }

    List<String> closeAndRunStep() {
        sendInput(ControlInputs.encodeMarketHours(false));
        return sendInput(AuctionInputs.encodeStep());
    }

    List<String> runStepAt(int second) {
        sendInput(AuctionInputs.encodeTimer(SECONDS.toNanos(second)));
        return sendInput(AuctionInputs.encodeStep());
    }

    String describeImbalance() {
        return engine.computeImbalance(engine.findBook(ACME)).toString();
    }
}
