package com.wakefield.wex.config.accounts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembersFileTest {
    private static final List<Account> ACCOUNTS = Accounts.generate(2, new Random(1));

    @TempDir
    Path directory;

    @Test
    void shouldReadWhatItWrote() {
        List<MemberRules> members = List.of(
                new MemberRules("member-1", 5_000, 25_000_005_000L, 200, SelfTradePrevention.CANCEL_OLDEST, 5_000),
                MemberRules.createDefault("member-2"));

        Path file = directory.resolve(MembersFile.NAME);
        MembersFile.write(file, members);

        assertThat(MembersFile.read(file, ACCOUNTS)).isEqualTo(members);
    }

    @Test
    void shouldTurnOffWhatIsMissingOrEmpty() throws IOException {
        assertThat(MembersFile.read(directory.resolve(MembersFile.NAME), ACCOUNTS))
                .isEmpty();
        assertThat(readMembers("Member;Max Order Notional\r\nmember-1;\r\n"))
                .containsExactly(MemberRules.createDefault("member-1"));
    }

    @Test
    void shouldReadAnIntegerWithAZeroFraction() throws IOException {
        assertThat(readMembers("member,max_order_quantity\nmember-1,500.0\nmember-2,70.00\n"))
                .extracting(MemberRules::maxOrderQuantity)
                .containsExactly(500, 70);
    }

    @Test
    void shouldKeepTheMemberIdThatJournalsHold() {
        assertThat(MemberRules.createDefault("member-1").getMemberId()).isEqualTo(5_126_810_301_799_344_292L);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "member,max_quantity member-1,5 | unknown column max_quantity",
                "member,max_order_quantity | has a header but no rows",
                "member member-9 | member-9 has no account",
                "member member-1 member-1 | already used on line 2",
                "member,max_order_quantity member-1,5.000 | must be an integer from 0",
                "member,max_order_quantity member-1,-5 | must be an integer from 0",
                "member,max_order_notional member-1,1E+06 | must be dollars",
                "member,self_trade_prevention member-1,yes | must be one of none, cancel-newest"
            })
    void shouldNameTheCauseOfAnError(String lines, String cause) {
        assertThatThrownBy(() -> readMembers(lines.replace(' ', '\n')))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(cause);
    }

    private List<MemberRules> readMembers(String text) throws IOException {
        return MembersFile.read(Files.writeString(directory.resolve(MembersFile.NAME), text), ACCOUNTS);
    }
}
