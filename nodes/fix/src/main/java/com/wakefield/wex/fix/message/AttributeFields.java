package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Side;

/** The FIX fields of an order's {@link Attributes}. A short sale is a value of Side, and has no field of its own. */
public final class AttributeFields {
    /** The attributes that have a text field, in ascending order. */
    static final Attribute[] ORDER_ATTRIBUTES = {Attribute.CAPACITY, Attribute.ACCOUNT, Attribute.TAG};

    private AttributeFields() {}

    public static int getTag(Attribute attribute) {
        return switch (attribute) {
            case SHORT_SALE -> FIX44Tags.Side;
            case CAPACITY -> FIX44Tags.OrderCapacity;
            case ACCOUNT -> FIX44Tags.Account;
            case TAG -> FIX44Tags.SecondaryClOrdID;
            case DISPLAY_QUANTITY -> FIX44Tags.MaxFloor;
            case MIN_QUANTITY -> FIX44Tags.MinQty;
            case CONTRA_MEMBER -> FIX44Tags.ContraBroker;
        };
    }

    public static ShortSale getShortSale(char side) {
        return switch (side) {
            case SideValues.SellShort -> ShortSale.SHORT;
            case SideValues.SellShortExempt -> ShortSale.EXEMPT;
            default -> ShortSale.NONE;
        };
    }

    public static char getSideValue(Side side, ShortSale shortSale) {
        return switch (shortSale) {
            case NONE -> side == Side.BUY ? SideValues.Buy : SideValues.Sell;
            case SHORT -> SideValues.SellShort;
            case EXEMPT -> SideValues.SellShortExempt;
        };
    }

    /** Adds the fields of an ExecutionReport. */
    static void addReportFields(MessageWriter writer, Attributes attributes, boolean includesContraMember) {
        for (Attribute attribute : ORDER_ATTRIBUTES) {
            addField(writer, attributes, attribute);
        }
        addField(writer, attributes, Attribute.MIN_QUANTITY);
        addField(writer, attributes, Attribute.DISPLAY_QUANTITY);
        if (includesContraMember && attributes.findValueOffset(Attribute.CONTRA_MEMBER) != Attributes.ABSENT) {
            writer.addInteger(FIX44Tags.NoContraBrokers, 1);
            addField(writer, attributes, Attribute.CONTRA_MEMBER);
        }
    }

    /** Adds the fields that FIX 4.4 defines for an OrderCancelReject. */
    static void addCancelRejectFields(MessageWriter writer, Attributes attributes) {
        addField(writer, attributes, Attribute.ACCOUNT);
        addField(writer, attributes, Attribute.TAG);
    }

    private static void addField(MessageWriter writer, Attributes attributes, Attribute attribute) {
        int offset = attributes.findValueOffset(attribute);
        if (offset != Attributes.ABSENT) {
            writer.addPaddedText(getTag(attribute), attributes.getBuffer(), offset, attributes.getValueLength(offset));
        }
    }
}
