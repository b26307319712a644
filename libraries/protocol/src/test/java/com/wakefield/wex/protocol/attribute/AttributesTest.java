package com.wakefield.wex.protocol.attribute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;

class AttributesTest {
    private static final Attributes ALL = Attributes.NONE
            .withTag("a \"b\"")
            .withShortSale(ShortSale.EXEMPT)
            .withAccount("A1")
            .withCapacity(Capacity.RISKLESS_PRINCIPAL);

    @Example
    void shouldEncodeInAscendingOrderOfTheTypes() {
        assertThat(ALL.toByteArray()).asHexString().isEqualTo("010145" + "020152" + "03024131" + "04056120226222");
        assertThat(ALL).hasToString(" short_sale=exempt capacity=riskless-principal account=A1 tag=\"a \"\"b\"\"\"");
    }

    @Example
    void shouldReplaceAndRemoveValues() {
        Attributes changed =
                ALL.withAccount("longer").withCapacity(Capacity.NONE).withTag("");

        assertThat(changed)
                .isEqualTo(Attributes.NONE.withShortSale(ShortSale.EXEMPT).withAccount("longer"));
        assertThat(changed.hasSameValue(Attribute.SHORT_SALE, ALL)).isTrue();
        assertThat(changed.hasSameValue(Attribute.ACCOUNT, ALL)).isFalse();
        assertThat(changed.hasSameValue(Attribute.TAG, ALL)).isFalse();
    }

    @Example
    void shouldNameAnInvalidValue() {
        assertThatThrownBy(() -> ALL.withAccount("é"))
                .hasMessage("account 'é' is invalid, expected 1 to 32 printable ASCII characters");
        assertThatThrownBy(() -> ALL.withTag("x".repeat(37))).isInstanceOf(IllegalArgumentException.class);
    }

    @Example
    void shouldRefuseMalformedUnknownUnorderedAndExchangeAttributesInAnOrder() {
        String[] invalidEncodings = {
            "03",
            "0302" + "41",
            "0300",
            "03010a",
            "010158",
            "0d0141",
            "030141" + "020141",
            "030141" + "030141",
            "800141"
        };
        for (String hex : invalidEncodings) {
            assertThat(decode(HexFormat.of().parseHex(hex)).isValidForOrder())
                    .as(hex)
                    .isFalse();
        }
        assertThat(ALL.isValidForOrder()).isTrue();
    }

    @Example
    void shouldSkipAnUnknownTypeInAReport() {
        AttributeDecoder attributes = decode(HexFormat.of().parseHex("030141" + "09020000" + "800142"));

        assertThat(attributes).hasToString(" account=A contra_member=B");
        assertThat(attributes.retainExchangeAttributes()).hasToString(" contra_member=B");
    }

    @Example
    void shouldHaveRoomForTheLongestValues() {
        Attributes longest = Attributes.NONE;
        for (Attribute attribute : Attribute.values()) {
            String character = attribute.isValid("9") ? "9" : "A";
            longest = longest.with(
                    attribute, attribute == Attribute.SHORT_SALE ? "S" : character.repeat(attribute.getMaxLength()));
        }

        assertThat(decode(longest.toByteArray()).retainOrderAttributes().getLength())
                .isLessThanOrEqualTo(Attributes.MAX_ORDER_LENGTH);
        assertThat(decode(longest.toByteArray()).retainExchangeAttributes().getLength())
                .isLessThanOrEqualTo(Attributes.MAX_REPORT_LENGTH - Attributes.MAX_ORDER_LENGTH);
    }

    /** The buffer ends with the attributes, so a read past them fails. */
    @Property(tries = 20_000, seed = "20270110")
    void shouldReadAnyBytesAndAcceptOnlyWhatTheBuilderEncodes(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] bytes = Arrays.copyOf(ALL.toByteArray(), random.nextInt(1, ALL.getLength() + 3));
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 6 : 256);
        Attributes attributes = decode(bytes);

        assertThat(attributes.toString()).isNotNull();
        if (attributes.isValidForOrder()) {
            assertThat(attributes)
                    .isEqualTo(Attributes.NONE
                            .withShortSale(attributes.getShortSale())
                            .withCapacity(attributes.getCapacity())
                            .withAccount(attributes.getAccount())
                            .withTag(attributes.getTag()));
        }
    }

    private static AttributeDecoder decode(byte[] bytes) {
        return new AttributeDecoder().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
    }
}
