package com.wakefield.wex.cli.order;

import com.wakefield.wex.config.accounts.MembersFile;
import com.wakefield.wex.config.csv.AttributeColumns;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import picocli.CommandLine.Option;

/** The options for an order's flags and attributes. */
final class EnterOptions {
    @Option(names = "--post-only", description = "Rejects the order if it would trade on arrival.")
    private boolean postOnly;

    @Option(
            names = "--self-trade-prevention",
            paramLabel = "MODE",
            description = "What to cancel instead of trading with the same member: cancel-newest, cancel-oldest"
                    + " or cancel-both. Default: the member's setting.")
    private String selfTradePrevention = "none";

    @Option(names = "--short-sale", paramLabel = "short|exempt", description = "Marks a sell order as a short sale.")
    private String shortSale = "none";

    @Option(
            names = "--capacity",
            paramLabel = "CAPACITY",
            description = "agency, principal, riskless-principal, proprietary, individual or agent-for-other-member.")
    private String capacity = "none";

    @Option(names = "--account", paramLabel = "TEXT", description = "Up to 32 ASCII characters.")
    private String account = "";

    @Option(names = "--tag", paramLabel = "TEXT", description = "The member's own text, up to 36 ASCII characters.")
    private String tag = "";

    @Option(
            names = "--display-quantity",
            paramLabel = "SHARES",
            description = "Displays only this many shares at a time, at least 100. 0 hides the order.")
    private String displayQuantity = "";

    @Option(names = "--min-quantity", paramLabel = "SHARES", description = "The fewest that an IOC order may trade.")
    private String minQuantity = "";

    int parseFlags() {
        return OrderFlags.encode(postOnly, MembersFile.parseSelfTradePrevention(selfTradePrevention));
    }

    Attributes parseAttributes() {
        Attributes attributes = Attributes.NONE
                .withAccount(account)
                .withTag(tag)
                .with(Attribute.DISPLAY_QUANTITY, displayQuantity)
                .with(Attribute.MIN_QUANTITY, minQuantity);
        attributes = AttributeColumns.parseValue(attributes, Attribute.SHORT_SALE, shortSale);
        return AttributeColumns.parseValue(attributes, Attribute.CAPACITY, capacity);
    }
}
