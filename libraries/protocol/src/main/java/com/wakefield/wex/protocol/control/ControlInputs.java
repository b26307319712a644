package com.wakefield.wex.protocol.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.AuditInputEncoder;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.DelistInputEncoder;
import com.wakefield.wex.protocol.codec.DisconnectInputEncoder;
import com.wakefield.wex.protocol.codec.KillSwitchInputEncoder;
import com.wakefield.wex.protocol.codec.LoginRenewalInputEncoder;
import com.wakefield.wex.protocol.codec.MarketHoursInputEncoder;
import com.wakefield.wex.protocol.codec.MemberNameInputEncoder;
import com.wakefield.wex.protocol.codec.PartitionRulesInputEncoder;
import com.wakefield.wex.protocol.codec.RecoveryInputEncoder;
import com.wakefield.wex.protocol.codec.ReferencePriceInputEncoder;
import com.wakefield.wex.protocol.codec.SessionRulesInputEncoder;
import com.wakefield.wex.protocol.codec.ShortSaleRestrictionInputEncoder;
import com.wakefield.wex.protocol.codec.SkipIdsInputEncoder;
import com.wakefield.wex.protocol.codec.SymbolRulesInputEncoder;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes the journal inputs that come from reference data, operators and timers. Each result is exactly one frame. */
public final class ControlInputs {
    private ControlInputs() {}

    public static DirectBuffer encodeSymbolRules(long symbol, int referencePrice, int collarBasisPoints) {
        return encodeSymbolRules(symbol, referencePrice, collarBasisPoints, HaltReason.NONE, 0);
    }

    /** A new symbol starts halted, unless {@code haltReason} is {@code NONE}. */
    public static DirectBuffer encodeSymbolRules(
            long symbol, int referencePrice, int collarBasisPoints, HaltReason haltReason, int luldTier) {
        return encodeInput(
                new SymbolRulesInputEncoder(),
                input -> input.symbol(symbol)
                        .referencePrice(referencePrice)
                        .collarBasisPoints(collarBasisPoints)
                        .haltReason((short) haltReason.getCode())
                        .luldTier((short) luldTier));
    }

    public static DirectBuffer encodeShortSaleRestriction(long symbol) {
        return encodeInput(new ShortSaleRestrictionInputEncoder(), input -> input.symbol(symbol));
    }

    public static DirectBuffer encodeShortSaleLift(long symbol) {
        return encodeInput(
                new ShortSaleRestrictionInputEncoder(),
                input -> input.symbol(symbol).lifted(BooleanType.TRUE));
    }

    public static DirectBuffer encodeReferencePrice(long symbol, int referencePrice) {
        return encodeInput(
                new ReferencePriceInputEncoder(), input -> input.symbol(symbol).referencePrice(referencePrice));
    }

    public static DirectBuffer encodeDelisting(long symbol, boolean delisted) {
        return encodeInput(
                new DelistInputEncoder(), input -> input.symbol(symbol).delisted(Booleans.encode(delisted)));
    }

    public static DirectBuffer encodePartitionRules(PartitionRules rules) {
        return encodeInput(
                new PartitionRulesInputEncoder(),
                input -> input.rulesVersion(rules.version())
                        .maxOpenOrdersPerSession(rules.maxOpenOrdersPerSession())
                        .maxOpenOrders(rules.maxOpenOrders())
                        .maxSweepOrders(rules.maxSweepOrders()));
    }

    public static DirectBuffer encodeSessionRules(int session, SessionRules rules) {
        return encodeSessionRules(session, rules, false);
    }

    public static DirectBuffer encodeSessionRules(int session, SessionRules rules, boolean cancelsBySide) {
        return encodeInput(
                new SessionRulesInputEncoder(),
                input -> input.session(session)
                        .memberId(rules.memberId())
                        .maxOrderQuantity(rules.maxOrderQuantity())
                        .maxOrderNotional(rules.maxOrderNotional())
                        .selfTradePrevention(rules.selfTradePrevention())
                        .cancelsBySide(Booleans.encode(cancelsBySide)));
    }

    public static DirectBuffer encodeMemberName(int session, String member) {
        return encodeInput(
                new MemberNameInputEncoder(),
                input -> input.session(session).member(Attribute.CONTRA_MEMBER.sanitize(member)));
    }

    public static DirectBuffer encodeMarketHours(boolean open) {
        return encodeInput(new MarketHoursInputEncoder(), input -> input.open(Booleans.encode(open)));
    }

    /** Encodes a halt or a resumption of {@code symbol}, or of the market for {@code Symbols.ALL}. */
    public static DirectBuffer encodeHalt(long symbol, boolean halted) {
        return halted ? AuctionInputs.encodeHalt(symbol, HaltReason.NONE) : AuctionInputs.encodeResumption(symbol, 0);
    }

    public static DirectBuffer encodeKillSwitch(long memberId, boolean blocked) {
        return encodeInput(
                new KillSwitchInputEncoder(), input -> input.memberId(memberId).blocked(Booleans.encode(blocked)));
    }

    public static DirectBuffer encodeDisconnect(int session, int loginNumber) {
        return encodeDisconnect(session, loginNumber, false);
    }

    public static DirectBuffer encodeDisconnect(int session, int loginNumber, boolean defersRemoval) {
        return encodeInput(
                new DisconnectInputEncoder(),
                input -> input.session(session).loginNumber(loginNumber).defersRemoval(Booleans.encode(defersRemoval)));
    }

    /** Encodes the record that completes a command. {@code operatorName} has at most 32 bytes in UTF-8. */
    public static DirectBuffer encodeAudit(long commandId, String operatorName, String commandText) {
        AuditInputEncoder encoder = new AuditInputEncoder();
        DirectBuffer frame = Frame.allocate(encoder, commandText.getBytes(UTF_8));
        encoder.commandId(commandId).operatorName(operatorName);
        return frame;
    }

    public static DirectBuffer encodeLoginRenewal(int session) {
        return encodeInput(new LoginRenewalInputEncoder(), input -> input.session(session));
    }

    public static DirectBuffer encodeSkipIds(long count) {
        return encodeInput(new SkipIdsInputEncoder(), input -> input.count(count));
    }

    public static DirectBuffer encodeRecovery(int recoveryNumber) {
        return encodeRecovery(recoveryNumber, false);
    }

    public static DirectBuffer encodeRecovery(int recoveryNumber, boolean keepsOpenOrders) {
        return encodeInput(
                new RecoveryInputEncoder(),
                input -> input.recoveryNumber(recoveryNumber).keepsOpenOrders(Booleans.encode(keepsOpenOrders)));
    }

    private static <T extends MessageEncoderFlyweight> DirectBuffer encodeInput(T encoder, Consumer<T> fieldWriter) {
        return Frame.encodeForVersion(encoder, ProtocolVersion.CURRENT, fieldWriter);
    }
}
