package com.wakefield.wex.cli.journal;

import com.wakefield.wex.config.accounts.MembersFile;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.AuctionRulesInputDecoder;
import com.wakefield.wex.protocol.codec.AuctionStepInputDecoder;
import com.wakefield.wex.protocol.codec.AuditInputDecoder;
import com.wakefield.wex.protocol.codec.ContinueInputDecoder;
import com.wakefield.wex.protocol.codec.DelistInputDecoder;
import com.wakefield.wex.protocol.codec.DisconnectInputDecoder;
import com.wakefield.wex.protocol.codec.HaltInputDecoder;
import com.wakefield.wex.protocol.codec.HistoryInputDecoder;
import com.wakefield.wex.protocol.codec.KillSwitchInputDecoder;
import com.wakefield.wex.protocol.codec.LinkProgressInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginRenewalInputDecoder;
import com.wakefield.wex.protocol.codec.MarkInputDecoder;
import com.wakefield.wex.protocol.codec.MarketHoursInputDecoder;
import com.wakefield.wex.protocol.codec.MemberNameInputDecoder;
import com.wakefield.wex.protocol.codec.OperatorCancelInputDecoder;
import com.wakefield.wex.protocol.codec.PartitionRulesInputDecoder;
import com.wakefield.wex.protocol.codec.PreOpenInputDecoder;
import com.wakefield.wex.protocol.codec.RecoveryInputDecoder;
import com.wakefield.wex.protocol.codec.ReferencePriceInputDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.SessionRulesInputDecoder;
import com.wakefield.wex.protocol.codec.ShortSaleRestrictionInputDecoder;
import com.wakefield.wex.protocol.codec.SkipIdsInputDecoder;
import com.wakefield.wex.protocol.codec.StartDayInputDecoder;
import com.wakefield.wex.protocol.codec.SymbolRulesInputDecoder;
import com.wakefield.wex.protocol.codec.TimerInputDecoder;
import com.wakefield.wex.protocol.codec.TradeBreakInputDecoder;
import com.wakefield.wex.protocol.codec.VolatilityRulesInputDecoder;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.protocol.trade.TradeBreak;

/** An input other than an order message as text, with the session and the symbol that it names, or 0. */
record ControlInputText(int session, long symbol, String text) {
    static ControlInputText describeInput(Frame input) {
        return switch (input.getType()) {
            case LoginInputDecoder.TEMPLATE_ID -> describeLogin(input.decode(new LoginInputDecoder()));
            case MarkInputDecoder.TEMPLATE_ID -> {
                MarkInputDecoder mark = input.decode(new MarkInputDecoder());
                yield describeSessionInput(
                        "mark",
                        mark.session(),
                        " login_number=" + mark.loginNumber() + " highest_order_id=" + mark.highestOrderId());
            }
            case OperatorCancelInputDecoder.TEMPLATE_ID ->
                describeOperatorCancel(input.decode(new OperatorCancelInputDecoder()));
            case TradeBreakInputDecoder.TEMPLATE_ID -> {
                ReportDecoder fill = TradeBreak.decode(input).decodeFills().get(0);
                yield describeSymbolInput("break-trade", fill.symbol(), " match_id=" + fill.matchId());
            }
            case DisconnectInputDecoder.TEMPLATE_ID -> {
                DisconnectInputDecoder login = input.decode(new DisconnectInputDecoder());
                yield describeSessionInput("disconnect", login.session(), " login_number=" + login.loginNumber());
            }
            case SessionRulesInputDecoder.TEMPLATE_ID -> {
                SessionRulesInputDecoder rules = input.decode(new SessionRulesInputDecoder());
                yield describeSessionInput(
                        "session-rules",
                        rules.session(),
                        " member_id=" + rules.memberId()
                                + " max_order_quantity=" + rules.maxOrderQuantity()
                                + " max_order_notional=" + MembersFile.formatNotional(rules.maxOrderNotional())
                                + " self_trade_prevention=" + EnumNames.format(rules.selfTradePrevention()));
            }
            case MemberNameInputDecoder.TEMPLATE_ID -> {
                MemberNameInputDecoder name = input.decode(new MemberNameInputDecoder());
                yield describeSessionInput("member-name", name.session(), " member=" + name.member());
            }
            case SymbolRulesInputDecoder.TEMPLATE_ID -> {
                SymbolRulesInputDecoder listing = input.decode(new SymbolRulesInputDecoder());
                yield describeListing(
                        listing.symbol(), listing.referencePrice(), listing.collarBasisPoints(), listing.luldTier());
            }
            case ReferencePriceInputDecoder.TEMPLATE_ID -> {
                ReferencePriceInputDecoder price = input.decode(new ReferencePriceInputDecoder());
                yield describeSymbolInput(
                        "set-reference-price",
                        price.symbol(),
                        " reference_price=" + Prices.format(price.referencePrice()));
            }
            case ShortSaleRestrictionInputDecoder.TEMPLATE_ID -> {
                ShortSaleRestrictionInputDecoder restriction = input.decode(new ShortSaleRestrictionInputDecoder());
                yield describeSymbolInput(
                        Booleans.decode(restriction.lifted()) ? "lift-short-sale-restriction" : "restrict-short-sales",
                        restriction.symbol(),
                        "");
            }
            case DelistInputDecoder.TEMPLATE_ID -> {
                DelistInputDecoder delisting = input.decode(new DelistInputDecoder());
                yield describeSymbolInput(
                        Booleans.decode(delisting.delisted()) ? "delist-symbol" : "relist-symbol",
                        delisting.symbol(),
                        "");
            }
            case HaltInputDecoder.TEMPLATE_ID -> {
                HaltInputDecoder halt = input.decode(new HaltInputDecoder());
                HaltReason reason = HaltReason.fromCode(halt.reason());
                String fields = (reason == HaltReason.NONE ? "" : " reason=" + EnumNames.format(reason))
                        + (halt.auctionDelayMs() == 0 ? "" : " auction_delay_ms=" + halt.auctionDelayMs());
                yield describeSymbolInput(Booleans.decode(halt.halted()) ? "halt" : "resume", halt.symbol(), fields);
            }
            default -> new ControlInputText(0, Symbols.ALL, formatPartitionInput(input));
        };
    }

    static String formatSymbol(long symbol) {
        return symbol == Symbols.ALL ? "*" : Symbols.decode(symbol);
    }

    private static ControlInputText describeLogin(LoginInputDecoder login) {
        int gracePeriodMs = login.cancelOnDisconnectMs();
        String option = gracePeriodMs == CancelOnDisconnect.OFF ? "" : " cancel_on_disconnect_ms=" + gracePeriodMs;
        option += login.highestSentOrderId() == 0 ? "" : " highest_sent_order_id=" + login.highestSentOrderId();
        option += LoginFlags.keepsCancelOnDisconnect(login.loginFlags()) ? " keeps_cancel_on_disconnect" : "";
        return describeSessionInput("login", login.session(), " login_number=" + login.loginNumber() + option);
    }

    private static ControlInputText describeOperatorCancel(OperatorCancelInputDecoder cancel) {
        String target = cancel.session() == 0
                ? " member_id=" + cancel.memberId()
                : " session=" + cancel.session() + " first_order_id=" + cancel.firstOrderId();
        String symbol = cancel.symbol() == Symbols.ALL ? "" : " symbol=" + Symbols.decode(cancel.symbol());
        return new ControlInputText(cancel.session(), cancel.symbol(), "cancel-order" + target + symbol);
    }

    private static ControlInputText describeSessionInput(String name, int session, String fields) {
        return new ControlInputText(session, Symbols.ALL, name + " session=" + session + fields);
    }

    private static ControlInputText describeSymbolInput(String name, long symbol, String fields) {
        return new ControlInputText(0, symbol, name + " symbol=" + formatSymbol(symbol) + fields);
    }

    private static ControlInputText describeListing(
            long symbol, int referencePrice, int collarBasisPoints, int luldTier) {
        String collar = collarBasisPoints == 0 ? "" : " collar_basis_points=" + collarBasisPoints;
        return describeSymbolInput(
                "list-symbol",
                symbol,
                " reference_price=" + Prices.format(referencePrice) + collar
                        + (luldTier == 0 ? "" : " luld_tier=" + luldTier));
    }

    private static String formatPartitionInput(Frame input) {
        return switch (input.getType()) {
            case StartDayInputDecoder.TEMPLATE_ID -> {
                StartDayInputDecoder day = input.decode(new StartDayInputDecoder());
                yield "start-day trading_day=" + day.tradingDay() + " partition=" + day.partition() + " rules_version="
                        + day.rulesVersion() + " max_open_orders_per_session=" + day.maxOpenOrdersPerSession();
            }
            case PartitionRulesInputDecoder.TEMPLATE_ID -> {
                PartitionRulesInputDecoder rules = input.decode(new PartitionRulesInputDecoder());
                yield "partition-rules rules_version=" + rules.rulesVersion() + " max_open_orders_per_session="
                        + rules.maxOpenOrdersPerSession() + " max_open_orders=" + rules.maxOpenOrders()
                        + " max_sweep_orders=" + rules.maxSweepOrders();
            }
            case LinkProgressInputDecoder.TEMPLATE_ID -> {
                LinkProgressInputDecoder progress = input.decode(new LinkProgressInputDecoder());
                yield "link-progress link_id=" + progress.linkId() + " link_sequence=" + progress.linkSequence();
            }
            case MarketHoursInputDecoder.TEMPLATE_ID ->
                Booleans.decode(input.decode(new MarketHoursInputDecoder()).open()) ? "open-market" : "close-market";
            case KillSwitchInputDecoder.TEMPLATE_ID -> {
                KillSwitchInputDecoder killSwitch = input.decode(new KillSwitchInputDecoder());
                yield "kill-switch member_id=" + killSwitch.memberId() + " blocked="
                        + Booleans.decode(killSwitch.blocked());
            }
            case AuditInputDecoder.TEMPLATE_ID -> {
                AuditInputDecoder audit = input.decode(new AuditInputDecoder());
                yield "audit command_id=" + audit.commandId() + " operator=" + audit.operatorName() + " command="
                        + input.getPayloadText(audit);
            }
            case HistoryInputDecoder.TEMPLATE_ID ->
                "history id="
                        + History.formatId(
                                input.decode(new HistoryInputDecoder()).historyId());
            case SkipIdsInputDecoder.TEMPLATE_ID ->
                "skip-ids count=" + input.decode(new SkipIdsInputDecoder()).count();
            case LoginRenewalInputDecoder.TEMPLATE_ID ->
                "renew-login session="
                        + input.decode(new LoginRenewalInputDecoder()).session();
            case RecoveryInputDecoder.TEMPLATE_ID ->
                "recovery number=" + input.decode(new RecoveryInputDecoder()).recoveryNumber();
            case ContinueInputDecoder.TEMPLATE_ID -> "continue-mass-cancel";
            case PreOpenInputDecoder.TEMPLATE_ID -> "pre-open-market";
            case AuctionStepInputDecoder.TEMPLATE_ID -> "auction-step";
            case TimerInputDecoder.TEMPLATE_ID ->
                "timer time_ns=" + input.decode(new TimerInputDecoder()).timeNs();
            case AuctionRulesInputDecoder.TEMPLATE_ID -> {
                AuctionRulesInputDecoder rules = input.decode(new AuctionRulesInputDecoder());
                yield "auction-rules collar_basis_points=" + rules.collarBasisPoints() + " extension_ms="
                        + rules.extensionMs();
            }
            case VolatilityRulesInputDecoder.TEMPLATE_ID -> {
                VolatilityRulesInputDecoder rules = input.decode(new VolatilityRulesInputDecoder());
                yield "volatility-rules mean_ms=" + rules.meanMs() + " hold_ms=" + rules.holdMs() + " limit_state_ms="
                        + rules.limitStateMs() + " pause_ms=" + rules.pauseMs() + " tests_short_sales="
                        + Booleans.decode(rules.testsShortSales());
            }
            default -> "unknown type=" + input.getType() + " length=" + input.getLength();
        };
    }
}
